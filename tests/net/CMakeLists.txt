find_package(OpenSSL 3 REQUIRED)
add_blockrelay_test(net blockrelay_net blockrelay_test_support OpenSSL::SSL)
target_link_options(net_test PRIVATE LINKER:--wrap=sendmmsg,--wrap=SSL_CTX_new)
