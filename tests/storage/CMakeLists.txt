add_blockrelay_test(storage blockrelay_testnet_disk blockrelay_test_support)
target_compile_definitions(storage_test
  PRIVATE FORMAT_1_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/format-1")
