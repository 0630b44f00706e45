# Fails if an object of OBJECTS that is compiled for an optional instruction set defines a weak
# function, which the linker could choose for callers that run on any CPU.
list(FILTER OBJECTS INCLUDE REGEX "/(arm|x86|kernels)/[^/]+$")
foreach(object ${OBJECTS})
  execute_process(COMMAND ${NM} --demangle ${object}
    OUTPUT_VARIABLE symbols COMMAND_ERROR_IS_FATAL ANY)
  if(symbols MATCHES " W ([^\n]+)")
    message(FATAL_ERROR "${object} defines the weak function ${CMAKE_MATCH_1}")
  endif()
endforeach()
