add_blockrelay_library(faulty blockrelay_baselines blockrelay_engine blockrelay_stream)

add_executable(blockrelay-test-node program/main.cpp)
target_link_libraries(blockrelay-test-node PRIVATE blockrelay_faulty blockrelay_cli)
