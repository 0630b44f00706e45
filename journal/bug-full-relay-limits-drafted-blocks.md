# A relay whose saves have long failed forwards only one drafted block per 15 s

- **Found by:** An independent test of [the forwarding of distant drafts](bug-drafted-block-stops-at-distant-relay.md). Version 0.4.0 stops at the first such block.
- **Symptom:** A relay's disk had been full for 70 blocks. Of drafted blocks 1.6 s apart, the fifth did not reach the node behind it until space was freed. One block per minute is within the limit.
- **Cause:** A delta's token is refunded only once its block is held. Beyond four tokens a block is fetched instead, but unsaved blocks fill the download window.
- **Fix:** While saves fail, a verified block costs 250 ms of the bucket instead of 15 s. A full refund would lift the limit on a faulty producer's compositions.
- **Test:** `RelayWhoseSavesFailForwardsFrequentDraftedBlocks`
