# Failed allocations outside the engine ended the process

**Found by** an independent test of memory limits, in which one start under an address-space limit ended with SIGABRT and
left no backtrace. Code review suspected the prefaulter and the DTLS endpoint. Further review, and a preloaded `malloc`
that fails at random, found the other cases. Which of them caused that SIGABRT is unknown.

A restart of the protocol replaces only the engine and the transport, so every other part must survive a failure itself.

| Part | Effect | Fix |
| --- | --- | --- |
| Prefaulter | SIGABRT if its condition variable or its warning could not be allocated | The caller allocates the first, and the second is optional. |
| Signal thread | SIGABRT from a log line | The line is optional. |
| DNS thread | SIGABRT; or the name was never resolved again | The query is repeated, and counts as running only once it has started. |
| UDP socket | An empty group stayed in the queue: SIGSEGV at the next datagram | The group is queued after its allocation. |
| DTLS endpoint | A session without a link ID kept its slot | The ID is stored first. |
| OpenSSL (short IDs, a new session) | A `std::runtime_error` left a job or the network thread: SIGABRT | It is a `std::bad_alloc`. |
| Stop | Posting the request allocated in a destructor | The request is an atomic flag. |
| Start | Exit status 1 with `std::bad_alloc` or `Resource temporarily unavailable` | The message names the limit. |

**Cost.** None.

**Tests.** `tests/runtime/allocation_failure_test.cpp` and `test_start_under_any_address_space_limit_works_or_names_it`.
The signal thread and the stop have none.
