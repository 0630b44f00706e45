# A holder's restart after 80 s of one download ended a start

- **Found by:** an independent test of [an earlier fix](bug-holder-restart-makes-peer-redundant.md), which reintroduced
  it.
- **Symptom:** A starting node downloaded 14 MiB at 1 Mbit/s. When the sole holder restarted, the node answered 404 at
  once.
- **Cause:** The start's limit of 80 s also bounded the wait for that holder, and a download at the next height does not
  restart the limit.
- **Fix:** The wait for a sole holder lasts until 10 s after its last data.
- **Cost:** Such a start lasts up to 10 s longer if the holder does not return.
- **Test:** `LossOfTheHolderAfterALongDownloadEndsNoStart`.
