# A relay whose saves had long failed forwarded no drafted block

- **Found by:** An independent test of drafts beside failing saves. Version 0.4.0 has it too.
- **Symptom:** A relay's disk was full for 70 blocks. The next, drafted block did not reach the node behind it until space was freed. Blocks without a draft passed.
- **Cause:** The relay's tip cannot move, and it refused drafts more than 16 heights above the tip. Unsaved blocks fill the download window, so it does not fetch the block either.
- **Fix:** That bound does not apply to received drafts while saves fail. Counting it from the highest unsaved block would end at the limit on unsaved bytes.
- **Cost:** Such a relay accepts a draft whose authorization is for a much later height. The producer's memory and bandwidth limits still apply.
- **Test:** `RelayWhoseSavesFailForwardsADraftedBlockFarAboveItsTip`
