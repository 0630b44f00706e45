add_blockrelay_library(fuzz_targets
  blockrelay_fault_harness blockrelay_transport_support blockrelay_testnet_disk
  blockrelay_bridge blockrelay_daemon blockrelay_baselines blockrelay_scenario)
# The rest of the runner has no parser, and is slow to compile with instrumentation.
target_sources(blockrelay_fuzz_targets
  PRIVATE ${PROJECT_SOURCE_DIR}/testnet/runner/api_responses.cpp)
set_target_properties(blockrelay_fuzz_targets PROPERTIES EXCLUDE_FROM_ALL ON)
# The targets only call the code under test.
target_compile_options(blockrelay_fuzz_targets PRIVATE -O0)

if(BLOCKRELAY_LIBFUZZER)
  add_executable(blockrelay-fuzz program/main.cpp)
  target_link_libraries(blockrelay-fuzz PRIVATE blockrelay_fuzz_targets)
  target_link_options(blockrelay-fuzz PRIVATE -fsanitize=fuzzer)
endif()
