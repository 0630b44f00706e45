add_blockrelay_library(client blockrelay_base)
# Beast's inline functions must have the same definitions as in src/api.
target_compile_definitions(blockrelay_client PRIVATE BOOST_DISABLE_ASSERTS)
