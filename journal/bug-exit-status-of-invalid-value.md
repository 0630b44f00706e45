# The manual did not define the exit status for an invalid value

- **Found by:** an independent test of the package.
- **Symptom:** `prune --below-height x` and `run --listen x` exited with status 1, where the test expected 2.
- **Cause:** The manual promised 2 for a usage error without defining one. Only the errors of the command line parser
  give 2.
- **Fix:** The manual states that an invalid value gives 1. The program is unchanged.
- **Cost:** A script cannot distinguish an invalid value from another failure by the status.
- **Test:** None was added.
