# A job's completion ran after its engine was destroyed

**Found by** an independent test of memory limits. A receiver that ran out of memory got SIGSEGV while it restarted the
protocol, in 6 of 7 runs on 32 cores and in 0 of 3 on 2 cores.

**Cause.** The restart cancels the jobs and then destroys the engine. An assembly's destructor submits a job that frees
its buffers, and that job's completion used the destroyed `JobMonitor`. The destructor also allocated, which terminates a
process that has no memory. So did the release of a draft's stream, which queues refusals.

**Fix.** Every job of the engine passes through the `JobMonitor`, whose completions now do nothing once it is destroyed,
whatever the driver does. If an allocation fails, the assembly frees its buffers in place, and the refusal is omitted. A
failed submission leaves no entry in the monitor, which would have counted as a stalled worker for ever.

**Cost.** One `weak_ptr` per job.

**Tests.** `JobMonitorTest.RunsNoCompletionAfterItsDestruction` (SIGSEGV without the fix),
`DestroyingAnAssemblyLeavesNoStalledJob` and `RelaysContinueAfterAllAllocationsOfTheirThreadsHaveFailed` (both SIGABRT).
