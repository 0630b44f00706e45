find_package(CLI11 REQUIRED)
add_blockrelay_library(cli blockrelay_daemon blockrelay_client)
target_link_libraries(blockrelay_cli PRIVATE CLI11::CLI11)
# Optimizing argument parsing and output formatting takes longer than running them.
target_compile_options(blockrelay_cli PRIVATE -Og)

add_executable(blockrelay main/main.cpp)
target_link_libraries(blockrelay PRIVATE blockrelay_cli)
install(TARGETS blockrelay)
