# A relay whose saves have long failed forwards no drafted block (open)

- **Found by:** An independent test of drafts beside failing saves. Version 0.4.0 has it too.
- **Symptom:** A relay's disk was full for 70 blocks. The next, drafted block did not reach the node behind it until space was freed. Blocks without a draft passed.
- **Cause:** The relay's tip cannot move, and it refuses drafts more than 16 heights above the tip. Unsaved blocks fill the download window, so it does not fetch the block either.
- **No fix has been tried.** The limit could count from the highest verified block that connects to the tip. Drafts also end relative to the tip, so their lifetime and memory limit would have to follow.
- **Workaround:** Free the relay's disk, or give the node another peer.
- **Test:** `RelayWhoseSavesFailForwardsADraftedBlockFarAboveItsTip` (expected to fail)
