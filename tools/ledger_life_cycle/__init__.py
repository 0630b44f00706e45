"""A ledger that uses every decision on real relays while they are killed at random."""
