include(GNUInstallDirs)
install(FILES blockrelay.service DESTINATION lib/systemd/system)
install(FILES monitoring/alerts.yml monitoring/dashboard.json
  DESTINATION ${CMAKE_INSTALL_DATADIR}/blockrelay)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(FILES blockrelay.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "blockrelay maintainers")
set(CPACK_PACKAGE_DESCRIPTION
  "Relays large blocks between the nodes of a ledger, reconstructing each block
from the local transaction pool and erasure-coded symbols from peers.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
