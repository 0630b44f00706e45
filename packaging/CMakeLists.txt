include(GNUInstallDirs)

function(install_compressed_file source name destination)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz)
  add_custom_command(OUTPUT ${output} DEPENDS ${source}
    COMMAND gzip --best --no-name --stdout ${source} > ${output})
  add_custom_target(compress_${name} ALL DEPENDS ${output})
  install(FILES ${output} DESTINATION ${destination})
endfunction()

set(share_directory ${CMAKE_INSTALL_DATADIR}/blockrelay)
install(FILES blockrelay.service DESTINATION lib/systemd/system)
install(FILES monitoring/alerts.yml monitoring/dashboard.json DESTINATION ${share_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION ${share_directory}
  PATTERN examples/CMakeLists.txt EXCLUDE PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/clients/python/blockrelay_client
  DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE TYPE DOC RENAME copyright)
# On x86-64, the program contains this library.
install(FILES /usr/share/doc/libipsec-mb-dev/copyright TYPE DOC RENAME copyright.ipsec-mb OPTIONAL)
install_compressed_file(${PROJECT_SOURCE_DIR}/CHANGELOG.md changelog ${CMAKE_INSTALL_DOCDIR})
foreach(page blockrelay.1 blockrelay-bitcoin-bridge.1)
  install_compressed_file(${CMAKE_CURRENT_SOURCE_DIR}/${page} ${page} ${CMAKE_INSTALL_MANDIR}/man1)
endforeach()

set(CPACK_PACKAGE_CONTACT "The blockrelay authors <maintainers@blockrelay.invalid>"
  CACHE STRING "The package's Maintainer field")
set(CPACK_STRIP_FILES ON)
if(BLOCKRELAY_STATIC)
  include(archive.cmake)
else()
  include(development.cmake)
  include(debian.cmake)
endif()
include(CPack)
