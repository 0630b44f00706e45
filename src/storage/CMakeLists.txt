find_package(SQLite3 REQUIRED GLOBAL)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
add_blockrelay_library(storage blockrelay_index SQLite::SQLite3 PkgConfig::xxhash)
