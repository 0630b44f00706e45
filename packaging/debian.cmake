# The packages blockrelay, from the default install component, and libblockrelay-dev.
set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME blockrelay)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_SECTION net)
set(CPACK_DEBIAN_UNSPECIFIED_DESCRIPTION
  "Relays large blocks between the nodes of a ledger, reconstructing each block
from the local transaction pool and erasure-coded symbols from peers.")
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_DEPENDS "adduser, python3 (>= 3.11)")
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_SHLIBDEPS ON)
file(GLOB CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_EXTRA debian/*)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libblockrelay-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION
  "The C++ headers, static libraries and CMake package that embed a node.")
set(dependencies libboost1.81-dev libfmt-dev libsodium-dev libsqlite3-dev libssl-dev libxxhash-dev
  libzstd-dev pkg-config)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  list(APPEND dependencies libipsec-mb-dev)
endif()
list(JOIN dependencies ", " CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS)
set(document_directory ${CMAKE_INSTALL_DATADIR}/doc/libblockrelay-dev)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION ${document_directory} RENAME copyright
  COMPONENT development EXCLUDE_FROM_ALL)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz DESTINATION ${document_directory}
  COMPONENT development EXCLUDE_FROM_ALL)
