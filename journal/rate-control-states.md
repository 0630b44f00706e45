# Rate control with explicit states

## The question for separate machines

The probe is new, and only a probe can now raise the capacity. Are its results right behind Linux token buckets on separate
2-core machines, with the delay and ordered jitter of a network that the project did not write? One host cannot answer this,
because its kernel has no netem.
