# A restart of a wiped relay ended the start of the wiped nodes behind it

**Found by** an independent test of synchronisation.

**Symptom.** Two wiped nodes got their blocks through a third. When it restarted between two blocks, they became ready and answered 404.

**Cause.** Only the loss of a holder started a wait. The remaining nodes completed the echo with each other.

**Fix.** The loss of a peer whose catch-up the node awaits starts the same wait of 10 s. That never passes the start's limit of 80 s, however often the peer reconnects.

**Cost.** A start during which such a peer leaves lasts up to 10 s longer.

**Limit.** `ReadinessTracker` knows links, not node IDs, so it cannot distinguish a restart from the closing of a duplicate link. In the first 3 s it therefore
waits only for a sole holder and for configured peers. A rise of the target height ends the wait, whichever peer causes it.

**Tests.** `test_loss_of_a_wiped_relay_does_not_end_the_start_behind_it`. `ReconnectingPeerDelaysAStartByAtMost80Seconds` bounds the cost.
