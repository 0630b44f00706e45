find_package(OpenSSL 3 REQUIRED)
add_blockrelay_library(net blockrelay_crypto blockrelay_peers)
target_link_libraries(blockrelay_net PRIVATE OpenSSL::SSL)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # Static, because the library's structures grow without a new soname: version 1.4 writes 1,264 B
  # to a key for which version 1.3's header allocates 1,008 B.
  target_link_libraries(blockrelay_net PRIVATE -l:libIPSec_MB.a)
  # Omits the header's unprefixed macros, which clash with OpenSSL's names.
  target_compile_definitions(blockrelay_net PRIVATE NO_COMPAT_IMB_API_053)
endif()
