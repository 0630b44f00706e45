# Each restart raised a producer's disk level

**Found by** an independent test of the fixes in the index.

**Symptom.** A producer that stored 5.8 MB of a burst of 16 MB was delayed after 14 restarts of the receiver.

**Cause.** The saved level was rounded up by a sixteenth of the burst. A start took it as the level, and the next block rounded it up again.

**Fix.** A level within the burst is rounded down. A level above the burst is saved exactly when it rises, so a restart ends no delay.

**Cost.** A restart forgives up to a sixteenth of the burst to a producer that is not delayed. A level that alternates around the burst
causes up to two small writes per second.

**Test.** `GrowthLimiter.RestartsDoNotLimitAProducerWithinItsRate`.
