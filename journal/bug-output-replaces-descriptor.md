# An atomic export bypassed an open descriptor, and changed the file's owner

**Found by** an independent test of the fix that made exports atomic. No release had it.

**Symptom.** With `--output /dev/fd/3` and a regular file behind it, the command succeeded and the caller read nothing. A file that
root replaced became root's, and a name above 248 bytes failed.

**Cause.** The command renamed a new file over the descriptor's path, copied only the mode, and appended a suffix to the name.

**Fix.** A path that leads through a descriptor is written in place. The new file takes the old owner [where the kernel allows it](bug-output-in-user-namespace.md), and its temporary name is cut to fit.

**Cost.** One more system call. A write through a descriptor is not atomic.

**Tests.** `tests/system/test_output_files.py`.
