add_blockrelay_library(fec blockrelay_crypto)

target_sources(blockrelay_fec PRIVATE kernels/portable.cpp)
set_source_files_properties(kernels/portable.cpp PROPERTIES
  COMPILE_OPTIONS -O3 SKIP_UNITY_BUILD_INCLUSION ON)
add_x86_kernel(blockrelay_fec kernels/avx2.cpp -mavx2)
add_x86_kernel(blockrelay_fec kernels/gfni.cpp -mavx512bw -mgfni)
