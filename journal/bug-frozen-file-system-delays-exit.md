# A frozen file system delays the exit (open)

**Found by** an independent test of the package, as a suspicion.

**Symptom.** After `fsfreeze` and SIGTERM, the node logs `shutdown timeout` and calls `_Exit`, but the process remains until the thaw. It then exits with status 0.

**Cause.** A thread that writes to a frozen file system sleeps uninterruptibly, in `percpu_rwsem_wait`.

**Status.** Open. SIGKILL ends neither the node nor `touch` in that state. Omitting the shutdown's own writes would help only an idle node; a full fix needs all writes in a second process, which would remain instead.

**Test.** `test_frozen_file_system_delays_the_exit_by_under_5_s`, expected to fail.
