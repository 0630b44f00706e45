# A restarted node trusted an equally outdated inbound peer

- **Found by:** an independent test of [an earlier fix](bug-restart-beside-wiped-peer.md), whose first version
  reintroduced it. Version 0.4.0 has it too.
- **Symptom:** A node restarted while its upstream peer recovered from a wipe. Within 5 s it answered 404 for a block
  that it had missed.
- **Cause:** The wiped peer had no vote. The only voter was a downstream peer, which gets its blocks from this node and
  still reports `sync_depth` 8.
- **Fix:** The wiped peer votes again. It can end the wait by reporting that it is redundant.
- **Cost:** The node is unready for up to 80 s if that peer cannot exclude a missing block.
- **Test:** `OutdatedInboundPeerEndsNoRestartBehindWipedPeers`.
