# A lost side block stops the bridge's repair of the main chain (open)

**Found by** an independent test of the bridge's repair.

**Symptom.** The only relay with a main-chain block loses its file, and that of a lower side block which its native node lacks. Peers' nodes get no later block.

**Cause.** The `chain_gap` warning names only the lowest damaged block, and the bridge tries no other.

**Fix.** None yet, and none tried. The bridge could read the head's ancestors from that height, and repair the first that gets 503.

**Test.** `test_lost_side_block_prevents_no_repair_of_the_main_chain` is expected to fail.
