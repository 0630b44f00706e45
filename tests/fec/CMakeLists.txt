add_blockrelay_test(fec blockrelay_fec blockrelay_test_support)

add_test(NAME kernel_symbols COMMAND ${CMAKE_COMMAND} -DNM=${CMAKE_NM}
  "-DOBJECTS=$<TARGET_OBJECTS:blockrelay_crypto>;$<TARGET_OBJECTS:blockrelay_fec>"
  -P ${CMAKE_CURRENT_SOURCE_DIR}/check_kernel_symbols.cmake)
