# A restart of the engine marked repaired and deleted blocks as damaged

**Found by** code review, and reproduced with a failed allocation: a repaired block and a rejected one both counted as damaged again.

**Cause.** `load_state` returned the files that had been missing when the store was opened.

**Fix.** It returns only those of them that are still held and still missing. That costs one lookup and one `open` for each.

**Test.** `RestartOfTheEngineMarksNoRepairedOrRejectedBlockAsDamaged`.
