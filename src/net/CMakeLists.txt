find_package(OpenSSL 3 REQUIRED)
add_blockrelay_library(net blockrelay_crypto blockrelay_peers)
target_link_libraries(blockrelay_net PRIVATE OpenSSL::SSL)
