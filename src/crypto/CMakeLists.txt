find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
add_blockrelay_library(crypto blockrelay_base OpenSSL::Crypto PkgConfig::sodium)
# Declares SHA256_Init. The EVP interface that replaces it allocates a context for each hash.
target_compile_definitions(blockrelay_crypto PRIVATE OPENSSL_API_COMPAT=10101)

# On processor, adds source to target and compiles it alone, with the options that follow. The source
# must use no inline function or template with external linkage, including the standard library's:
# the linker could choose that copy for callers that run on any CPU.
function(add_kernel processor target source)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL processor)
    target_sources(${target} PRIVATE ${source})
    set_source_files_properties(${source} PROPERTIES
      COMPILE_OPTIONS "-O3;${ARGN}" SKIP_UNITY_BUILD_INCLUSION ON)
  endif()
endfunction()

add_kernel(x86_64 blockrelay_crypto x86/sha256_avx512.cpp -mavx512bw)
add_kernel(x86_64 blockrelay_crypto x86/sha256_avx2.cpp -mavx2)
add_kernel(x86_64 blockrelay_crypto x86/sha256_sha_ni.cpp -msse4.1 -msha)
add_kernel(aarch64 blockrelay_crypto arm/sha256_armv8.cpp -march=armv8-a+crypto)
