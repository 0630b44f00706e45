# The documented removal of a leaked key stopped every new node

**Found.** An independent test of the installed package. After the procedure, running nodes continued, but a new or
wiped node stayed at height 0.

**Cause.** The procedure removed the key at all heights, including those of its valid blocks. The `revoked_producer`
warning advised the same for `config.toml`.

**Fix.** The procedure sets `last_height`, keeps the key in `config.toml` and gives new nodes `producer-limits`. The warning
appears only for a key that has no admitted height above the checkpoint.

A first version still removed the key from `config.toml`, and repeated the request after a wipe. An independent test showed
that a bridge is faster than that request: it published and finalized a second chain.

**Cost.** No warning says that a node without `producer-limits` would trust a limited key at every height.

**Tests.** `test_no_warning_advises_removing_a_key_that_a_wiped_node_needs` and `test_retired_key_keeps_its_last_height`.
