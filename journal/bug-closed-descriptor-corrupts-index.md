# With stdout and stderr closed, the node logged into its index

**Found.** An independent test of the operator's tools started `blockrelay run >&- 2>&-`. Every publish
succeeded, but the next start found the index damaged.

**Cause.** `index.sqlite` was opened as descriptor 2.

**Fix.** Every command first opens `/dev/null` on each closed standard descriptor, in the opposite direction,
so that a read or write still fails. A program that embeds `Relay` keeps control of its own descriptors and
log sink.

**Cost.** None.

**Test.** `tests/system/test_closed_descriptors.py`.
