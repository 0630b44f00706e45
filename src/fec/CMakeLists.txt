add_blockrelay_library(fec blockrelay_crypto)

target_sources(blockrelay_fec PRIVATE kernels/portable.cpp)
set_source_files_properties(kernels/portable.cpp PROPERTIES
  COMPILE_OPTIONS -O3 SKIP_UNITY_BUILD_INCLUSION ON)
add_kernel(x86_64 blockrelay_fec kernels/avx2.cpp -mavx2)
add_kernel(x86_64 blockrelay_fec kernels/gfni.cpp -mavx512bw -mgfni)
add_kernel(aarch64 blockrelay_fec kernels/neon.cpp)
