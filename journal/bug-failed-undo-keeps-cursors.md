# After a failed undo, a confirmed one never refetched its blocks

**Found.** An independent test of the core. An undo got 503. After a restart it succeeded, and the node was killed before
the refetch. The node was then ready for good without those blocks, beside a peer that had them.

**Cause.** The saved log cursors are valid for one undo count. The failed undo raised the count in memory but not on disk,
and the cursors were saved under it. The real undo reached the same count, so the next start accepted them.

**Fix.** The count rises only once its record is durable.

**Cost.** None.

**Test.** `UndoAfterAFailedUndoAndARestartDiscardsTheSavedCursors` in `tests/engine/decision_order_test.cpp`.
