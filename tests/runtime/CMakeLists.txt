find_package(OpenSSL 3 REQUIRED)
add_blockrelay_test(runtime blockrelay_runtime blockrelay_test_support OpenSSL::Crypto)
