"""Arguments, the sequence of steps and the disk check of check_life_cycle.py."""

import argparse
import contextlib
import random
import subprocess
import sys
from pathlib import Path

from history_checker import command_line as history_checker
from local_node import CheckError, wait_until

from .blocks import CHAIN, BlockFactory
from .ledger import FINALITY_DEPTH, HEAD_INTERVAL, Ledger, LedgerOptions
from .recorder import Recorder
from .relay import TIMEOUT_S, RecordedRelay

RELAY_COUNT = 3
BLOCK_BYTES = 30_000
# The index keeps the ID and height of a deleted block, so that a read can answer 410.
MAX_GROWTH_BYTES_PER_BLOCK = 300
# SQLite allocates whole pages for each of its tables and indexes.
INDEX_SLACK_BYTES = 64 << 10
MAX_WRITE_AHEAD_LOG_BYTES = 16 << 20
# Twice the margin of a compaction, and the preallocated space.
COMMIT_LOG_SLACK_BYTES = 36 << 20


def _count_block_files(relay: RecordedRelay) -> int | None:
    """Ignores the empty files that a node creates in advance. Returns None during a deletion."""
    try:
        paths = (relay.directory / "blocks").iterdir()
        return sum(path.stat().st_size > 0 for path in paths if path.suffix != ".commits")
    except FileNotFoundError:
        return None


def _measure_disk_bytes(relay: RecordedRelay, block_count: int) -> int:
    """Waits until only block_count blocks remain. Omits the two logs, which have limits."""
    wait_until(
        lambda: _count_block_files(relay) == block_count,
        f"node{relay.index} had {block_count} block files",
        TIMEOUT_S,
    )
    sizes = {path: path.stat().st_size for path in relay.directory.rglob("*")}
    if (
        log_bytes := sizes.pop(relay.directory / "index.sqlite-wal", 0)
    ) > MAX_WRITE_AHEAD_LOG_BYTES:
        raise CheckError(f"node{relay.index} has a write-ahead log of {log_bytes} bytes")
    (log_path,) = relay.directory.glob("blocks/*.commits")
    # A snapshot is smaller than the index.
    max_log_bytes = 2 * sizes[relay.directory / "index.sqlite"] + COMMIT_LOG_SLACK_BYTES
    if (log_bytes := sizes.pop(log_path)) > max_log_bytes:
        raise CheckError(f"node{relay.index} has a commit log of {log_bytes} bytes")
    return sum(sizes.values())


def _start_relays(relays: list[RecordedRelay], public_key: str) -> None:
    for relay in relays:
        relay.options += ["--producer", public_key]
        relay.launch_process()  # Selects its port.
    for relay in relays:
        relay.end_process()
        for peer in relays:
            if peer is not relay:
                relay.options += ["--peer", "{node_id}@{listen}".format_map(peer.addresses)]
    for relay in relays:
        relay.start_node()


def _run_rounds(
    options: argparse.Namespace, ledger: Ledger, relays: list[RecordedRelay], factory: BlockFactory
) -> None:
    retained_count = options.retain_height_count + FINALITY_DEPTH + 1
    ledger.extend_chain(HEAD_INTERVAL)
    samples = []
    for round_index in range(options.round_count):
        branch_end_height = ledger.chain[-1].height + options.branch_length
        ledger.reject_invalid_branch()
        ledger.reorganize_chain()
        ledger.fail_over()
        ledger.import_gap()
        # The faulty producer's relay never rejects its branch, so retention must remove it.
        ledger.extend_chain(branch_end_height + retained_count - ledger.chain[-1].height)
        disk_bytes = max(_measure_disk_bytes(relay, retained_count) for relay in relays)
        print(
            f"round={round_index} height={ledger.chain[-1].height} "
            f"published_bytes={len(factory.blocks) * BLOCK_BYTES} {disk_bytes=} "
            f"kill_count={sum(relay.kill_count for relay in relays)} "
            f"interrupted_request_count={ledger.interrupted_request_count}",
            flush=True,
        )
        samples.append(disk_bytes - MAX_GROWTH_BYTES_PER_BLOCK * len(factory.blocks))
        if samples[-1] > samples[0] + INDEX_SLACK_BYTES:
            raise CheckError(f"disk use grows by over {MAX_GROWTH_BYTES_PER_BLOCK} bytes per block")


def _record_life_cycle(options: argparse.Namespace) -> None:
    options.output_directory.mkdir(parents=True)
    generator = random.Random(options.seed)
    factory = BlockFactory(options.output_directory, generator, BLOCK_BYTES)
    with contextlib.ExitStack() as cleanup:
        recorder = cleanup.enter_context(contextlib.closing(Recorder(options.output_directory)))
        indexes = range(RELAY_COUNT)
        recorder.add_record(
            "run",
            version=1,
            mode="processes",
            seed=options.seed,
            scale=1,
            node_count=RELAY_COUNT,
            chain=CHAIN,
            producer_keys=[factory.public_key],
            peers=[[peer for peer in indexes if peer != index] for index in indexes],
        )
        program = options.bin_directory.resolve() / "blockrelay"
        relays = [
            RecordedRelay(index, program, recorder, options.retain_height_count)
            for index in indexes
        ]
        for relay in relays:
            cleanup.callback(relay.end_process)
        _start_relays(relays, factory.public_key)
        ledger_options = LedgerOptions(
            options.retain_height_count, options.branch_length, options.kill_probability
        )
        _run_rounds(options, Ledger(relays, factory, generator, ledger_options), relays, factory)
        recorder.add_record("observation_end")
        for relay in relays:
            for block in factory.blocks:
                relay.read_block(block)
        recorder.add_record("end")


def main(arguments: list[str]) -> int:
    parser = argparse.ArgumentParser(
        description="Runs a ledger's decisions on three relays that are killed at random, and "
        "checks the history and the disk use. The exit status is that of check_history.py.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument(
        "--bin-directory", type=Path, default="build/release/bin", help="contains blockrelay"
    )
    parser.add_argument("--seed", type=int, default=1, help="selects the blocks and the kills")
    parser.add_argument("--round-count", type=int, default=3, help="repetitions of all steps")
    parser.add_argument("--retain-height-count", type=int, default=100, help="the relays' option")
    parser.add_argument("--branch-length", type=int, default=200, help="of the invalid branch")
    parser.add_argument("--kill-probability", type=float, default=0.03, help="for each request")
    options = parser.parse_args(arguments)
    if min(options.round_count, options.branch_length) < 2 or options.retain_height_count < 0:
        parser.error("the minimum is 2 rounds, a branch of 2 blocks and 0 retained heights")
    if not 0 <= options.kill_probability < 1:
        parser.error(f"--kill-probability={options.kill_probability} is outside [0, 1)")
    try:
        _record_life_cycle(options)
    except (CheckError, OSError, subprocess.CalledProcessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1 if isinstance(error, CheckError) else 2
    return history_checker.main([str(options.output_directory)])
