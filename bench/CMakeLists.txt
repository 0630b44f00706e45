find_package(benchmark REQUIRED)
add_all_subdirectories()
