# The documented removal of a leaked key stopped every new node

**Found.** An independent test of the installed package. After the procedure, running nodes continued, but a new or
wiped node stayed at height 0.

**Cause.** The procedure removed the key at all heights, including those of its valid blocks. The `revoked_producer`
warning advised the same for `config.toml`.

**Fix.** The procedure sets `last_height`, keeps the key in `config.toml` and gives new nodes `producer-limits`. The warning
advises the removal only if the chain has none of the key's blocks above the checkpoint. Omitting it for a limited key failed
`test_retired_producer_stores_only_its_burst`.

A first version still removed the key from `config.toml`, and repeated the request after a wipe. An independent test showed
that a bridge is faster than that request: it published and finalized a second chain.

**Cost.** The warning remains while the key must stay in `config.toml`.

**Tests.** `test_no_warning_advises_removing_a_key_that_a_wiped_node_needs` and `test_retired_key_keeps_its_last_height`.
