# The test of six bridges timed out on an overloaded host (no defect found)

**Found by** runs of `test_six_unlinked_nodes_stay_on_one_chain` beside compilers on 2 cores.

**Symptom.** As the load average rose from 2 to about 30, three runs passed in 25, 44 and 95 s. At 43, the fourth exceeded the 60 s for its first 102 blocks.

**Cause.** CPU starvation. The bridge published the blocks one after another at about 0.6 s each, with no gap above 3.6 s, and no relay logged a warning.
The test's 19 processes got 21 s of CPU time in 80 s. One relay thread spent 47 s in the run queue (`/proc/PID/task/TID/schedstat`), against at most 20 s for
a thread of any other process. That fits the relay's worker threads, which have a third of the default scheduler weight.

**No change** was made to the system or the test. Four earlier timeouts, at load averages of 22 to 89, were not analysed.
