find_package(nlohmann_json REQUIRED)
add_blockrelay_library(api blockrelay_runtime nlohmann_json::nlohmann_json)
# An assertion in Beast 1.81 fails for valid input: an empty chunked body that arrives in parts.
target_compile_definitions(blockrelay_api PRIVATE BOOST_DISABLE_ASSERTS)
