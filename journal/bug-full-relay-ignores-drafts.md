# A relay that restarted with a full disk stopped forwarding drafted blocks

- **Found by:** An independent test of [the catch-up with failing saves](bug-failing-saves-end-catch-up.md), which caused it.
- **Symptom:** A relay with a full disk restarted three large blocks behind. The node behind it got no drafted block until space was freed.
- **Cause:** The catch-up now lasts while saves fail. A node that was catching up refused drafts and relayed headers, and unsaved blocks filled the download window.
- **Fix:** Those yield to a catch-up only while the disk works. This costs nothing beyond the former behaviour, which began 10 s later.
- **Test:** `RelayWhoseSavesFailDuringACatchUpForwardsADraftedBlock`
