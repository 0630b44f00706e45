# What the fixes since 0.4.0 cost in speed

`scripts/demo` ran three times for each version, alternately, on an otherwise idle host with 32 cores. Each figure is
the mean t95 of one run's three blocks.

| Version | Its runs (ms) | Those of 0.4.0 (2ce4788) between them (ms) |
| --- | --- | --- |
| de15588 | 416, 416, 418 | 417, 418, 429 |
| a6dd6ff | 407, 412, 420 | 417, 420, 424 |
| 0.5.0 (d3b5fd3) | 487, 460, 444 | 510, 460, 441 |

The rows are from different hosts, so compare only within a row. In the last one, the first runs waited for the host's CPUs.

The demo has no fault, decision or restart. Each `bug-*.md` gives its fix's cost in those cases.
