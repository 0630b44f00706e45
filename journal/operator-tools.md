# Operator tools

The alternatives below were rejected by reasoning; none was built.

## Example ledger

Problem: a ledger must execute each block once and sign one block per height, whichever side fails.

- An event cursor alone is not enough, because a wiped relay answers 410 and replays every block. The
  ledger therefore stores block IDs too, in the transaction that executes the block.
- Building a block from the pool at each attempt would sign two blocks at one height after a crash
  between publishing and consuming. The ledger stores the proposal first.
- Publishing at the ledger's own next height would stall the chain if the only relay that held its last
  block was wiped. It publishes at the relay's next height, which resends a stored proposal.
- A prune removes events without invalidating cursors, so a slow ledger would skip blocks unnoticed.
  It checks that it has consumed each parent.

## Service

- `DynamicUser` was rejected: the operator must edit `config.toml` and create keys before the first
  start, which needs a stable owner.
- The package sets no sysctl, because it could lower an operator's `net.core.rmem_max`.
- The unit has not run under systemd, which was not the init process of the test host. Checked instead:
  `systemd-analyze verify` passes, and `security --offline` gives an exposure of 1.6. After `dpkg -i`,
  two nodes running as `blockrelay` relayed a 32 MB block under strace. They used 60 distinct system
  calls, all within the unit's filter.

## Monitoring

A misspelt metric or label makes a query return nothing rather than fail. The test therefore requires a
finite sample from each dashboard query and from each labelled selector of a rule, and `promtool test
rules` fires every alert. The dashboard has not been opened in Grafana.

## report.html

The page draws the embedded `report.json` in the browser. Generating SVG in C++ would work without
JavaScript, but a block could not be selected without one chart set per block. A curve has at most 400
steps, so a synthetic report of 8,000 nodes and 20 blocks has fewer than 1,000 elements.
