# Documentation check

The manual was read as by a new user, and its commands were run on a loaded 2-core host, so no timing
here is a measurement. The source was opened only after a command had misbehaved.

## What was run

| Subject | Result |
| --- | --- |
| Examples of the README and of the API, client, configuration and operations pages; the example ledger | As documented |
| Each command with invalid IDs, files and addresses, and with a full output device | Clear errors; one fault, below |
| `scripts/demo` | Passed at a load average of 6. Its scenario missed promise 5 at a load average of 16, with the host warnings |
| `recovery.toml` and `check_discovery.py`, both reduced to 24 processes; `check_history.py`; `plot_reports.py coverage` | Passed |
| `simulate` with 500 nodes and with `compact`; 100 random seeds | Passed. `full` exits with status 3, as its t95 exceeds 3 s |
| `measure_catch_up.py` and `measure_memory.py` at small sizes; `check_power_loss.py` with SIGKILL instead of a power cut | Passed |
| `cpack`, `apt install`, a node as the user `blockrelay`, `apt purge` | Passed; the data directory remains |
| The Prometheus configuration, rules and `/metrics` under `promtool` | Passed |
| Links, anchors and the test names in `fault-tests.md` | All exist |
| 28 variants each of a `config.toml` and a scenario (encodings, line ends, typing errors) | No misread value seen; every rejection names the line |

Not run: the systemd service (the host has no running systemd), `pip install` (a test builds the wheel),
Grafana, the benchmarks, the fuzzers and the large scenarios.

## Upgrade and recovery

A 0.1.0 node with 300 heights, a fork, a prune and a producer set was killed with SIGKILL and started
with 0.2.0. Each step that recovers blocks compared every block's transactions with the published ones.

| Step | Result |
| --- | --- |
| Upgrade | The same 296 blocks, 592 events with their IDs, and producer set; an old event ID resumes |
| Streams of 1.6 MB blocks between the versions, in both directions | Delivered |
| Catch-up of a wiped node from the other version, in both directions | Complete |
| A random linear block of 0.1.0 to a default 0.2.0 node | Its misses are fetched |
| 0.1.0 on the upgraded directory / on the earlier copy | Refuses it / catches up |
| Restore of the directory or of the index; rebuild of a damaged index, also with a checkpoint after a prune | Complete |
| A damaged and a deleted block file | 503 for the damaged one; both are fetched again |

## Faults in the product

- **`BLOCKRELAY_DATA_DIR` overrode `--data-dir`**, in 0.1.0 too, so `publish` or `run` acted on another
  node. All subcommands bound one variable, and CLI11 applies the environment to the unselected ones
  as well. No test set the variable. Test: `test_data_dir_option_overrides_the_environment`.
- **`publish` silently used an old tip** while the node was catching up, which signs a competing block.
  A refusal would break scripts, because publishing is documented to work in that state, so it warns
  on stderr. Test: `test_publish_on_the_tip_warns_while_the_node_is_catching_up`.
- **The version was still 0.1.0** although the data directory's format had changed.

## Faults in the manual

- "Copy the directory" with `cp -r` as root gives a backup that the service cannot read. It now says `cp -a`.
- A node that joins pruned peers without a checkpoint is ready with tip height 0 and delivers nothing.
- An index from before a prune lists the pruned blocks as damaged until the prune is repeated.
- Deleting a key and restarting works only under the service, which runs `init`.
- `simulate` has no `--keep-logs`. The examples need `curl` and `jq`, which `scripts/build` does not
  install, and Debian 12's `pip` needs a virtual environment.

## Caveats that stay

| Caveat | Reason |
| --- | --- |
| A node that reaches no peer becomes ready after a timeout | The API specifies it; otherwise one absent peer would block a node for ever. `status` and an alert report the lack of peers |
| A prune deletes unread events | Only the ledger requests it |
| After a wipe, `producer` in `config.toml` applies again | The saved set is lost with the disk. The key table now says to remove a leaked key there too |
