find_package(nlohmann_json REQUIRED)
pkg_check_modules(daemon_libraries REQUIRED IMPORTED_TARGET spdlog tomlplusplus prometheus-cpp-core
  libutf8proc)
add_blockrelay_library(daemon blockrelay_api)
target_link_libraries(blockrelay_daemon
  PRIVATE nlohmann_json::nlohmann_json PkgConfig::daemon_libraries)
