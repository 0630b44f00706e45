# The install component "development": the CMake package with the target blockrelay::runtime.
include(CMakePackageConfigHelpers)
set(component COMPONENT development EXCLUDE_FROM_ALL)
set(header_directory ${CMAKE_INSTALL_INCLUDEDIR}/blockrelay)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/blockrelay)

# Installs a library of src/, its headers and the libraries that it links.
function(install_library target)
  get_target_property(name ${target} EXPORT_NAME)
  if(name)
    return()
  endif()
  string(REPLACE blockrelay_ "" name ${target})
  set_target_properties(${target} PROPERTIES EXPORT_NAME ${name})
  install(TARGETS ${target} EXPORT blockrelay ARCHIVE ${component}
    INCLUDES DESTINATION ${header_directory})
  file(GLOB headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.h)
  install(FILES ${headers} DESTINATION ${header_directory}/${name} ${component})
  get_target_property(libraries ${target} INTERFACE_LINK_LIBRARIES)
  string(REGEX MATCHALL "blockrelay_[a-z_]+" libraries "${libraries}")
  foreach(library ${libraries})
    install_library(${library})
  endforeach()
endfunction()

install_library(blockrelay_runtime)
target_compile_features(blockrelay_runtime INTERFACE cxx_std_20)
install(EXPORT blockrelay NAMESPACE blockrelay:: FILE blockrelay-targets.cmake
  DESTINATION ${package_directory} ${component})
write_basic_package_version_file(blockrelay-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES blockrelay-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/blockrelay-config-version.cmake
  DESTINATION ${package_directory} ${component})
