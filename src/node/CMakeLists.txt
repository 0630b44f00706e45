find_package(OpenSSL 3 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(node_libraries REQUIRED IMPORTED_TARGET spdlog tomlplusplus prometheus-cpp-core)
add_blockrelay_library(node blockrelay_engine blockrelay_storage blockrelay_stream blockrelay_peers
  blockrelay_transport blockrelay_compact blockrelay_pool)
target_link_libraries(blockrelay_node
  PRIVATE OpenSSL::SSL nlohmann_json::nlohmann_json PkgConfig::node_libraries)
target_compile_definitions(blockrelay_node PUBLIC BLOCKRELAY_VERSION="${PROJECT_VERSION}")
