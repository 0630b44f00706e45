# Each function builds one target from the .cpp files of the calling directory. The arguments after
# the name are the libraries to link.

# Defines the static library blockrelay_<name>.
function(add_blockrelay_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(blockrelay_${name} STATIC ${sources})
  target_include_directories(blockrelay_${name}
    PUBLIC "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src;${PROJECT_SOURCE_DIR}>")
  target_link_libraries(blockrelay_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest program <name>_test, which the target `tests` builds, and its shards, the
# CTest tests <name>/0 to <name>/7.
add_custom_target(tests)
function(add_blockrelay_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test EXCLUDE_FROM_ALL ${sources})
  # Optimizing assertion macros takes longer than running them.
  target_compile_options(${name}_test PRIVATE -O0)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  foreach(shard_index RANGE 7)
    add_test(NAME ${name}/${shard_index} COMMAND ${name}_test)
    set_tests_properties(${name}/${shard_index}
      PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard_index}")
  endforeach()
  add_dependencies(tests ${name}_test)
endfunction()

# Defines the Google Benchmark program <name>_bench, which the target `benchmarks` builds.
add_custom_target(benchmarks)
function(add_blockrelay_benchmark name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_bench EXCLUDE_FROM_ALL ${sources})
  target_link_libraries(${name}_bench PRIVATE ${ARGN} benchmark::benchmark_main)
  add_dependencies(benchmarks ${name}_bench)
endfunction()

# Adds every subdirectory of the calling directory that has a CMakeLists.txt.
function(add_all_subdirectories)
  file(GLOB list_files CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()
