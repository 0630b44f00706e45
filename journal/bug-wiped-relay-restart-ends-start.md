# A restart of a wiped relay ended the start of the wiped nodes behind it

**Found by** an independent test of synchronisation.

**Symptom.** Two wiped nodes got their blocks through a third. When it restarted between two blocks, they became ready and answered 404.

**Cause.** Only the loss of a holder started a wait. The remaining nodes completed the echo with each other.

**Fix.** The loss of a peer whose catch-up the node awaits starts the same wait of 10 s. That never passes the start's limit of 80 s, however often the peer reconnects.

**Cost.** A start during which such a peer leaves lasts up to 10 s longer.

**The first fix was incomplete.** It could not distinguish a restart from the closing of a duplicate link, so it exempted the first 3 s.
[Node IDs](bug-holder-restart-makes-peer-redundant.md) now separate the two.

**Tests.** `test_loss_of_a_wiped_relay_does_not_end_the_start_behind_it`. `ReconnectingPeerDelaysAStartByAtMost80Seconds` bounds the cost.
