find_package(LibLZMA REQUIRED)
find_package(tomlplusplus REQUIRED)
add_blockrelay_library(scenario blockrelay_network)
target_link_libraries(blockrelay_scenario PRIVATE LibLZMA::LibLZMA tomlplusplus::tomlplusplus)
