# A blocked disk and a blocked log delayed the exit beyond 5 s

**Found by** reading the shutdown code.

**Symptom.** With a blocked file read and a full log pipe, `run` was still alive 5 s after SIGTERM.

**Cause.** It waited 4 s for its threads, and then 1 s for the log.

**Fix.** It waits 3 s for its threads.

**Cost.** A shutdown that needs 3 to 4 s no longer completes, and the next start recovers as after a kill.

**Test.** `test_blocked_disk_and_blocked_log_delay_the_exit_by_under_5_s`.
