# A peer never fetched a restored block that had been reported absent

- **Found by:** Reading the fix of `bug-restore-hides-side-block.md`. Reproduced with two engines in virtual time.
- **Symptom:** A node rejected a side block between sending its log entry and answering GetHeaders, and was
  restored from an older backup while the peer was still catching up. The peer never fetched the block.
- **Cause:** The absence resolved the entry, so the saved cursor passed it but still preceded the
  decision's entry. The restored log accepted that cursor.
- **Fix:** After an absence, the saved cursor stays before the entry until the resolved position exceeds
  the next reported log end (`SyncClient::Peer::get_saved_position`). Reading to the end is not enough:
  an unresolved entry can still keep the cursor before the decision.
- **Cost:** A reconnection before that point reads the log again from the absent block's page.
- **Test:** `PeerFetchesASideBlockThatWasAbsentBeforeTheRestore`
