# Lets clang-tidy see the example, which is otherwise a project of its own.
add_executable(embedded_ledger EXCLUDE_FROM_ALL embedded_ledger/main.cpp)
target_link_libraries(embedded_ledger PRIVATE blockrelay_runtime)
