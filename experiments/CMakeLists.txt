# Not built by default. The target gives clang-tidy the compile command of each rejected design.
add_library(flat_map_matcher OBJECT EXCLUDE_FROM_ALL flat_map_matcher/pool_matcher.cpp)
target_link_libraries(flat_map_matcher PRIVATE blockrelay_compact)
