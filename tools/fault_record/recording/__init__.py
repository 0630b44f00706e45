"""Runs node processes under load and faults, and records every request and response.

In the random workload, n0 is an archive without decisions or data loss. n1 never finalizes. n2 has
a tmpfs disk. n3 has retention. n4 has checkpoints. n5 gets a low storage rate limit at the end.
In the chain workload, every node finalizes and prunes, and gets a checkpoint after a wipe.
"""
