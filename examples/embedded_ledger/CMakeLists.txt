cmake_minimum_required(VERSION 3.25)
project(embedded_ledger LANGUAGES C CXX)

find_package(blockrelay REQUIRED)
add_executable(embedded_ledger main.cpp)
target_link_libraries(embedded_ledger PRIVATE blockrelay::runtime)
