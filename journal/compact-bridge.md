# The bridge in C++

`blockrelay-bitcoin-bridge` replaces the Python bridge. It keeps that bridge's RPC logic, without finality, and adds
BIP 152 as a fast path. A failure of the fast path falls back to RPC, so only RPC produces a verdict against a block.

## Measurements

`bridge_bench`, 150,000 transactions of 214 bytes, all in the pool; 5 repetitions on a loaded host:

| Stage | Median | Range |
| --- | --- | --- |
| `cmpctblock` to handles, with the Merkle root | 125 ms | 121–136 ms |
| Handles to `cmpctblock` | 35 ms | 20–46 ms |

These exclude sockets and the relay's API. Litecoin, the only node available for tests, cannot make such a block, so
`test_bitcoin_bridge_scripted.py` has a scripted peer. With `BLOCKRELAY_TEST_TRANSACTION_COUNT=150000`, one run on two cores at a load average of about 100 took 322 ms
from the `cmpctblock` to the signed header, and 237 ms from `held` to the other peer's `cmpctblock`.
A second run, at about 50, took 269 and 260 ms. Together they miss the target of 0.3 s.

### Cache misses

Each pass followed a pointer per transaction, and the atomic increment of a reference count made its miss wait for all earlier ones. The passes now prefetch, the
lookups precede the increments, and the Merkle levels use all cores. These runs had cores of their own on a host with a load average of 50 to 120.

| Stage | Before, ms | After, ms |
| --- | --- | --- |
| `cmpctblock` to handles: wall; CPU time of the calling thread (three alternating runs, two cores) | 122 to 138; the same | 68 to 70; 60 to 62 |
| Handles to `cmpctblock` (the same) | 21 to 27 | 18 to 27 |
| Scripted peer, three cores: `cmpctblock` to the signed header (one run) | 183 | 111 |
| The same, `held` to `cmpctblock` | 111 | 70 |

The sum is 181 ms against 294. Most of the earlier 0.53 s was therefore the wait for a core.

With Litecoin, `bridge_ms` is 1 to 11 ms for blocks of a few transactions.

## The tests of the Python bridge

Twenty of their names no longer exist.

| Former tests | Now |
| --- | --- |
| Five on the wait for peers, and the extension block's entry | Unit tests in `tests/bridge` |
| Late publisher, wiped peer, idle connection | Renamed system tests |
| Four on a reorganisation below, or a split at, the finalized block | The same scenarios with pruning. Relays that pruned different copies rebuild them. |
| Six on finality's wait for competing copies | There is no finality. One test has both chains of copies before the prune, and a new one has the second chain after it. |
| The Python function for the relay's root | The bridge no longer computes that root. |

## Findings

- A killed `litecoind` loses every block since its last flush. If its relay has pruned them, it needs its own peers.
- Publishers that each prune their own copies did not converge at first: a copy's ID depends on its parent's, which is pruned too. Submitting undelivered blocks
  would have kept the nodes on one chain, but left two chains of copies for good. Since pruning keeps the signed headers, the bridge instead imports the missing copies
  from its node. That costs one upload per block since the fork.
- For that reason, a backlog above `--prune-depth` still waits for existing copies.
