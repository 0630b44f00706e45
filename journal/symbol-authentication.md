# Symbol authentication

## Problem

A relay forwards a symbol before it can decode anything, so the block's commitment cannot vouch for
the symbol. One altered symbol would corrupt every decoder downstream, and no node could name the
sender. FIBRE limits cut-through to trusted peers for this reason.

## Options

The first three rows are estimates from the kernel timings made before the project (Ed25519
verification 53 to 77 µs); they were not built. A node receives about 3,000 symbols per block.

| Option | Bytes | CPU per node and block | Result |
| --- | --- | --- | --- |
| Signature on each symbol | 5.6% | 160 to 230 ms | Twice the node's CPU budget |
| Merkle proof in each symbol | Up to 28% | Small | Each MB costs about 110 ms of t95, and the tree fixes the symbol count |
| Homomorphic hashes | Small | About 1 s at 2 to 4 MB/s | Allows recoding, which gained nothing in the network model |
| One signed descriptor per 16 symbols | 2.0% | About 200 verifications | Built first |
| **One signature per round of 16 descriptors** | 2.4% | About 14 verifications | Chosen |

We expected 200 verifications to be negligible. In a profile of 16 processes at scale 1 on 2 cores,
libsodium had 9.8% of all samples, a quarter of the network thread's. With a Merkle tree over each
round it had 0.9%. The cost is a 64 B proof per descriptor.

## Blame

A ban needs proof. The first idea, "a symbol that fails my descriptor is the sender's fault", is wrong
if the producer signs two descriptors for one batch: two correct relays would ban each other. A sender
therefore always sends its own descriptor, even to a peer that has one, and the receiver records per
link whether it was equal. A mismatch is the sender's fault only then. Until that descriptor arrives,
the symbol waits in a bounded list.

A global 8 B stream ID would have removed the per-link handle. It was rejected because a producer can
find two streams with one ID in 2^32 steps, and relays would then blame each other.

The stream ID omits the announced uplink rate. Encoding and Ed25519 are deterministic, so a restarted
producer continues the stream that its peers already hold.

## Fault found

That continuation had a defect. A restarted producer received its own symbols from its peers, then
generated them again and counted them twice. Its held count exceeded the limit of the status parser,
and its peers banned it. Four of 2,016 random seeds showed this (572, 690, 709, 1974). Test:
`RestartedProducerCountsItsOwnReturnedSymbolsOnce`.
