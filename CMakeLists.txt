cmake_minimum_required(VERSION 3.25)
project(blockrelay VERSION 0.2.0 LANGUAGES C CXX DESCRIPTION "Peer-to-peer block relay")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
enable_testing()
include(cmake/targets.cmake)

foreach(directory
    src/base src/crypto src/block src/fec src/pool src/compact src/transport src/relay
    src/fetch src/stream src/peers src/engine src/storage src/node src/api src/client src/cli
    testnet tests bench fuzz experiments packaging)
  add_subdirectory(${directory})
endforeach()
