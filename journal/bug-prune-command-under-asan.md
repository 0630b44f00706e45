# AddressSanitizer reported a use after scope in `blockrelay prune`

**Found.** The first run of the decisions' system tests under the sanitizers. The release build showed no effect.

**Cause.** Both branches of a conditional expression built a JSON body from nested initializer lists. By the language's
rules their temporaries live long enough, so this is probably GCC 12's instrumentation. That was not established.

**Fix.** The body is a named variable.

**Cost.** None.

**Test.** `test_prune_command_follows_finality_and_not_the_tip`, which `.ci/run asan` now runs.
