# After one start with another chain name, a node delivered nothing

**Found by** an independent test of the operator's tools.

**Symptom.** The node held the right chain's blocks, but its tip stayed the other chain's ID.

**Cause.** The first start saved its chain ID as the root, and later starts kept the saved root.

**Fix.** A saved root at height 0 stands for the configured chain. That also repairs such a directory, at no cost.

**Test.** `test_corrected_chain_name_delivers`.
