add_blockrelay_test(net blockrelay_net blockrelay_test_support)
target_link_options(net_test PRIVATE LINKER:--wrap=sendmmsg)
