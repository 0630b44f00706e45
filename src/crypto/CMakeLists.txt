find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
add_blockrelay_library(crypto blockrelay_base OpenSSL::Crypto PkgConfig::sodium)
# Declares SHA256_Init. The EVP interface that replaces it allocates a context for each hash.
target_compile_definitions(blockrelay_crypto PRIVATE OPENSSL_API_COMPAT=10101)

# On x86-64, adds source to target and compiles it alone, with the options that follow. The source
# must use no inline function or template with external linkage, including the standard library's:
# the linker could choose that copy for callers that run on any CPU.
function(add_x86_kernel target source)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    target_sources(${target} PRIVATE ${source})
    set_source_files_properties(${source} PROPERTIES
      COMPILE_OPTIONS "-O3;${ARGN}" SKIP_UNITY_BUILD_INCLUSION ON)
  endif()
endfunction()

add_x86_kernel(blockrelay_crypto x86/sha256_avx512.cpp -mavx512bw)
add_x86_kernel(blockrelay_crypto x86/sha256_avx2.cpp -mavx2)
add_x86_kernel(blockrelay_crypto x86/sha256_sha_ni.cpp -msse4.1 -msha)
