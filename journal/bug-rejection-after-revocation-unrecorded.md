# A restore undid a rejection that followed a producer set

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** A restore undid a rejection that both indexes had, and the blocks of the revoked key became the tip.
- **Cause:** A producer set ended the generation, and no rejection was listed until the next save began one.
- **Fix:** That check was reverted before its release, which reopened the bug that it addressed.
- **Test:** None; the code is gone.
