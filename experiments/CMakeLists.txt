# Not built by default. The target gives clang-tidy the compile command of each rejected design.
# They define the same names, so each is its own translation unit.
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
add_library(experiments OBJECT EXCLUDE_FROM_ALL ${sources})
set_target_properties(experiments PROPERTIES UNITY_BUILD OFF)
target_link_libraries(experiments PRIVATE blockrelay_compact)
