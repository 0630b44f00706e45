# The static archive, the environment and the chain name

## Problem

The only package needed Debian 12 and 15 shared libraries. `run` refused an empty volume, options could not come from the environment, and a no-break space or
a decomposed accent in `chain` silently selected another chain.

## A static program

| Option | Result |
| --- | --- |
| Ship the shared libraries and the loader | Not built. It needs a wrapper script, and the C library still loads the host's name service modules. |
| musl | Not built. Debian has none of the libraries for it, and the daemon tunes glibc's allocator. |
| **Static glibc, position-independent** | An archive of 8.9 MB that runs in an empty root file system |

Debian has no static fmt, spdlog, toml++ or prometheus-cpp. The first three work from their headers. Only the serializer of the last was used, so the daemon now writes the
text format itself; the output of an idle node was byte for byte the same. A static glibc has `files` and `dns` built in, and the program selects only those.

No Docker engine was available. `docker compose config` accepts the compose file, and a test runs the image's command in a `chroot`.

## A trial under systemd

A fresh Debian 12 from `debootstrap` ran in QEMU without a network. The package was installed and its service enabled, and an unprivileged user started the static archive with that service as its seed. Blocks of 32 and 64 MB
arrived by the stream with equal bytes, also after a restart, a SIGKILL and a reinstallation. The unit's sandbox refused nothing that the log shows, and `apt purge` kept the data. The trial found [one bug](tcp-fallback.md#a-seed-that-is-already-a-peer).
Emulation makes its times meaningless.

## The chain name

Allowing only ASCII is shortest, but would stop every chain with a correct Persian or accented name. Normalising would change the ID of existing chains. ICU's spoof
checker is complete, and far larger than the program. The rule therefore uses utf8proc's categories and NFKC, and one test for mixed scripts. It does not detect a name that is
wholly Cyrillic and looks Latin. An existing chain with a refused name continues with `chain_hex`, which was tried on a directory of 0.5.0.

## The environment

An empty variable is an error instead of the default, because an unset `${CHAIN}` would otherwise select the chain `blockrelay`. Unknown variables are ignored, because
Kubernetes sets `BLOCKRELAY_PORT` for a service of that name.
