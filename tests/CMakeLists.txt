find_package(GTest REQUIRED)
add_all_subdirectories()
