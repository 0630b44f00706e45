add_subdirectory(harness EXCLUDE_FROM_ALL)
add_blockrelay_test(faults blockrelay_fault_harness blockrelay_compact_harness)
# allocation_counter.cpp counts the mappings of PageBuffer.
target_link_options(faults_test PRIVATE LINKER:--wrap=mmap,--wrap=mremap,--wrap=munmap)
