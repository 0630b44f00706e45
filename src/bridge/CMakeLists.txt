find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
add_blockrelay_library(bridge blockrelay_cli nlohmann_json::nlohmann_json)

add_executable(blockrelay-bitcoin-bridge main/main.cpp)
target_link_libraries(blockrelay-bitcoin-bridge PRIVATE blockrelay_bridge CLI11::CLI11)
target_compile_options(blockrelay-bitcoin-bridge PRIVATE -Og)
install(TARGETS blockrelay-bitcoin-bridge)
