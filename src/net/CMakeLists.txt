find_package(OpenSSL 3 REQUIRED)
add_blockrelay_library(net blockrelay_crypto blockrelay_peers)
target_link_libraries(blockrelay_net PRIVATE OpenSSL::SSL)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(blockrelay_net PRIVATE IPSec_MB)
  # Omits the header's unprefixed macros, which clash with OpenSSL's names.
  target_compile_definitions(blockrelay_net PRIVATE NO_COMPAT_IMB_API_053)
endif()
