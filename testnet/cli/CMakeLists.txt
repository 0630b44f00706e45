find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(blockrelay-testnet ${sources})
target_link_libraries(blockrelay-testnet PRIVATE blockrelay_runner blockrelay_simulator CLI11::CLI11)
