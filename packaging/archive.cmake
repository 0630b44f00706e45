# The archive of the static program, with the licences of the libraries that it contains.
set(CPACK_GENERATOR TGZ)
set(CPACK_PACKAGE_FILE_NAME blockrelay-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
foreach(package libboost1.81-dev libc6-dev libcli11-dev libfmt-dev libsodium-dev libspdlog-dev
    libsqlite3-dev libssl-dev libstdc++-12-dev libtomlplusplus-dev libutf8proc-dev libxxhash-dev
    libzstd-dev nlohmann-json3-dev)
  file(REAL_PATH /usr/share/doc/${package}/copyright source)
  string(REPLACE -dev "" name ${package})
  install(FILES ${source} TYPE DOC RENAME copyright.${name})
endforeach()
