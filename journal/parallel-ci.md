# Parallel CI

**Problem.** A cold `.ci/run` took 56 to 72 minutes, because 810 system tests ran one at a time and mostly waited.

| Change | After, on 26 cores that other builds shared |
| --- | --- |
| pytest with 16 workers | 70 s |
| Eight CTest shards per GoogleTest program | 30 s. Unsharded, `engine` alone took 128 s on a busier host. |
| Builds and linters concurrently, before any test | 213 s, cold |
| Whole run, cold | 9.8 minutes |

- **The test steps do not overlap each other or a build.** That would save about 4 minutes, but their timeouts would then measure the host.
- **No serial group.** Every mount and freeze test has its own loop device, and the rate tests have their own namespace or a wide margin. All
  tests passed with 24 workers at a load average of 176.
- **One loopback address per worker.** A restarted node binds its former UDP port, which the kernel could meanwhile give to another worker's node.
- **`--dist loadgroup`,** because `load` hands out long runs of neighbouring tests, and the slow ones are neighbours.

Naming each expected failure's exception showed that `test_unanswered_dials_stay_within_the_upload_limit` had never measured anything: its node
refused the limit of 0.02 Mbit/s. It now uses 0.1, and fails for the documented reason.
