# What the fixes since 0.4.0 cost in speed

`scripts/demo` ran three times for each version, alternately, on an otherwise idle host with 32 cores. Each figure is
the mean t95 of one run's three blocks.

| Version | Runs (ms) |
| --- | --- |
| 0.4.0 (2ce4788) | 417, 418, 429 |
| de15588 | 416, 416, 418 |

The demo has no fault, decision or restart. Each `bug-*.md` gives its fix's cost in those cases.
