# The bridge in C++

`blockrelay-bitcoin-bridge` replaces the Python bridge. It keeps that bridge's RPC logic, without finality, and adds
BIP 152 as a fast path. A failure of the fast path falls back to RPC, so only RPC produces a verdict against a block.

## Measurements

`bridge_bench`, 150,000 transactions of 214 bytes, all in the pool; 5 repetitions on a loaded host:

| Stage | Median | Range |
| --- | --- | --- |
| `cmpctblock` to handles, with the Merkle root | 125 ms | 121–136 ms |
| Handles to `cmpctblock` | 35 ms | 20–46 ms |

These exclude sockets and the relay's API. Litecoin, the only node available for tests, cannot make such a block, so no
end-to-end value exists. In its tests, `bridge_ms` is 1 to 11 ms for blocks of a few transactions.

## Findings

- A killed `litecoind` loses every block since its last flush. If its relay has pruned them, it needs its own peers.
- Publishers that each prune their own copies cannot converge: a copy's ID depends on its parent's, which is pruned too.
  Submitting undelivered blocks whose native parent the node has would keep the nodes on one chain meanwhile.
- For that reason, a backlog above `--prune-depth` still waits for existing copies.
