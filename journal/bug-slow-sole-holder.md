# Many nodes recover slowly from one very slow holder (open)

**Found by** a simulated fault test.

**Symptom.** Twelve wiped nodes fetch 400 kB from one holder, and every uplink has 0.25 Mbit/s. Four of them get their first
data after 35 to 37 s, and all recover after about 119 s, at 11% of the holder's rate. Every block arrives.

**Search for a stall.** Simulated on version 0.4.0, with one change to `scenarios/known-issues/slow-sole-holder.toml` in each row:

| Change | First data | Recovery | Share of the possible rate |
| --- | --- | --- | --- |
| None | 36.6 s | 119 s | 11% |
| The wipe comes after the retained stream has expired | 2.7 s | 138 s | 9% |
| Queues of 1 s instead of 100 ms | 3.4 s | 93 s | 14% |
| Scale 4: 1 Mbit/s | 1.4 s | 37 s | 36% |
| Scale 1: 4 Mbit/s | 1.2 s | 24 s | 54% |

**Cause.** The late first data is no stall: it disappears without the newest block's retained stream, which precedes the fetch.
The recovery time follows from the chunk size. Each node gets 2.6 kB/s, and can pass on only a whole chunk of 54 kB, which takes 21 s.
Without any sharing, twelve copies take 154 s. The scaled uplink also equals the transport's lowest rate, and its queue holds two packets, so a third of
all packets were dropped. The nodes received 8.8 times the required bytes.

**Attempts.** A later version recovered in 103 s. Counting its bytes by class showed two kinds of waste:

- Capacity probes were two thirds of the bytes sent. Behind a queue of two packets their results never agree, so each probe sends all twelve trains,
  which last 20 s at this rate. Their back-off starts at 1 s, whatever they cost.
- 4.8 of the 7.8 MB fetched were duplicates. One reply part takes 3 s, and the progress timeout is shorter, so the peers count as
  stalled and get the same requests.

| Change | Recovery | Bytes received / required | Fetched duplicates |
| --- | --- | --- | --- |
| None | 103 s | 7.9 | 4.8 MB |
| The timeout grows by the time of 12 reply parts on the node's own uplink | 133 s | 8.3 | 4.8 MB |
| A repeated probe waits ten times as long as the last one's bytes take | 99 s | 5.6 | 8.1 MB |
| Both | 85 s | 4.3 | 2.8 MB |
| Both, with 36 parts | 87 s | 3.8 | 1.1 MB |

Each row is one run with seed 1. The test needs 39 s. With equal shares of the holder's uplink, the first chunks are complete after 21 s. Twelve
independent choices cover all eight chunks with a probability of at most 9%, and the lower block goes first, so a second round follows. The
changes gain a sixth, and delay the detection of a silent peer and of a changed capacity on every link, so they were not kept.

**Fix.** None. Smaller verifiable units need a new header commitment, and serving one peer at a time would end the equal shares. The effect needs uplinks 200 times slower than the
slowest that the relay is built for.

**Test.** `test_peers_of_a_slow_sole_holder_recover_at_a_third_of_its_rate` is expected to fail.
