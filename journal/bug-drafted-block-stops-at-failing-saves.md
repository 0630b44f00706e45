# A drafted block did not pass a relay whose saves fail

**Found by** an independent test of drafts. Version 0.4.0 has it too.

**Symptom.** A node had missed a part, and its only peer's saves failed. 25 s after the publication it was ready,
had started no fetch and answered 404. It got an undrafted block, and got the drafted one once the saves worked.

**Cause.** A delta without its parts only waited. The fetch started from a peer's held log, which lists only saved
blocks. A node also announced no composed block to a peer that had declared interest before the composition.

**Fix.** If a received delta is not composed after 2 s, the node admits the block's header from it, like that of a
stream. The existing rule for streams then applies: the fetch starts after 0.3 s without supply, and its Interest
finds the peers that have the block in memory. A node announces each composed block to the interested peers.
No message has changed.

The header does not count as relayed by a fetch, because a block gets only one such attempt, which a peer's later
fetch may need.

**Cost.** With both faults, the block takes about 3 s longer than a composed one. A part that is over 2 s behind its
delta and pauses for 0.3 s starts a fetch, even if no peer holds the block yet.

**Still open.** A node that does not receive the delta has no header, and gets the block only when a peer has saved it
or fetches it. A node that is catching up now admits a delta above its voters' tips; the lower ones, which peers retain, would compete with the catch-up.
A composition that fails to allocate memory also still waits for a holder.

**Tests.** In `tests/faults`, `NodeThatMissedAPartFetchesFromARelayWhoseSavesFail` and
`RelayWhoseSavesFailAnnouncesABlockThatItComposesDuringAPeersFetch` fail without the fix.
`PartThatFollowsItsDeltaCausesNoFetch` and `DeltaWithoutItsPartStartsNoFetchForAFalseBlockSignature` cover its limits.
`NodeThatCatchesUpDuringADeltaFetchesFromARelayWhoseSavesFail` covers the catch-up.
