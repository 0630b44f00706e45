# The documented removal of a leaked key stopped every new node

**Found.** An independent test of the installed package. After the procedure, running nodes continued, but a new or
wiped node stayed at height 0 with `chain_gap`.

**Cause.** The procedure removed the key at all heights, including those of its valid blocks.

**Fix.** `docs/operations.md` now says to set `last_height`, and when the key may be omitted. The node is unchanged.

**Cost.** None.

**Test.** None for the text. The finder's script, with `last_height`, shows that a new node joins.
