# A relay whose saves have long failed forwards only one drafted block per 15 s (open)

- **Found by:** An independent test of [the forwarding of distant drafts](bug-drafted-block-stops-at-distant-relay.md). Version 0.4.0 stops at the first such block.
- **Symptom:** A relay's disk had been full for 70 blocks. Of drafted blocks 1.6 s apart, the fifth did not reach the node behind it until space was freed. One block per minute is within the limit.
- **Cause:** A delta's token is refunded only once its block is held. Beyond four tokens a block is fetched instead, but unsaved blocks fill the download window.
- **No fix has been tried.** A refund for a verified block while saves fail would remove it, but would also lift the limit on a faulty producer's compositions.
- **Workaround:** Free the relay's disk, or give the node another peer.
- **Test:** `RelayWhoseSavesFailForwardsFrequentDraftedBlocks` (expected to fail)
