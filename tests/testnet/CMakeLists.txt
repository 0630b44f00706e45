find_package(LibLZMA REQUIRED)
add_blockrelay_test(testnet blockrelay_runner blockrelay_test_support LibLZMA::LibLZMA)
target_compile_definitions(testnet_test PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
