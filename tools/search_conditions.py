#!/usr/bin/python3
"""Searches random fault-free conditions of the target network for the slowest blocks.

Every run has 32 MB blocks, 8 to 12 peers, uplinks of 50 to 200 Mbit/s, round trips of 20 to 250 ms
and pools that hold 90 to 100% of a block. The seed selects subranges and link conditions.
"""

import argparse
import math
import operator
import random
import shlex
import statistics
import sys

import testnet_runs
from testnet_runs import TARGET_DIRECTORY, Run

PROMISED_T95_MS = 3000
LISTED_BLOCK_COUNT = 5


def draw_overrides(seed: int, max_node_count: int) -> list[str]:
    generator = random.Random(seed)

    def draw_subrange(minimum: int, maximum: int) -> list[int]:
        """Each bound is the minimum or the maximum with probability 1/4 each."""
        return sorted(
            generator.choice([minimum, maximum, *2 * [generator.randint(minimum, maximum)]])
            for _ in range(2)
        )

    settings: dict[str, object] = {
        "seed": seed,
        "network.node_count": round(50 * (max_node_count / 50) ** generator.random()),
        "network.peer_count": draw_subrange(8, 12),
        "network.uplink_mbps": draw_subrange(50, 200),
        "network.rtt_ms": draw_subrange(20, 250),
        "network.rtt_model": generator.choice(["uniform", "regions"]),
        "network.queue_ms": draw_subrange(2, 200),
        "workload.miss_percent": draw_subrange(0, 10),
        "workload.shared_miss_fraction": round(generator.random(), 2),
        "workload.transaction_sizes": generator.choice(["lognormal", "fixed", "pareto"]),
        "workload.producer_selection": generator.choice(["zipf", "uniform", "slowest_uplink"]),
    }
    optional_settings: dict[str, object] = {
        "network.loss_percent": [value / 10 for value in draw_subrange(0, 20)],
        "network.loss_burst_length": generator.randint(2, 8),
        "network.background_mbps": generator.randint(1, 10),
        "network.jitter_ms": draw_subrange(0, 50),
        "network.jitter_reorders": "false",
        "network.burst_bytes": draw_subrange(0, 256_000),
        "network.symmetric_percent": generator.randint(10, 100),
        "network.fair_queueing_percent": generator.randint(10, 100),
        "network.tcp_flow_percent": generator.randint(10, 100),
        "network.wakeup_delay_ms": draw_subrange(0, 20),
    }
    settings |= {key: value for key, value in optional_settings.items() if generator.random() < 0.3}
    return [f"{key}={value}".replace(" ", "") for key, value in settings.items()]


def search_conditions(arguments: argparse.Namespace) -> int:
    runs = [
        Run(
            f"seed-{seed}",
            TARGET_DIRECTORY / "headline.toml",
            draw_overrides(seed, arguments.max_node_count) + arguments.set,
        )
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.run_count)
    ]
    testnet_runs.execute_runs(runs, arguments)
    blocks = [
        block | {"floor_ratio": block["t95_ms"] / block["floor_ms"], "overrides": run.overrides}
        for run in runs
        for block in run.list_blocks()
    ]
    slow_count = sum(block["t95_ms"] > PROMISED_T95_MS for block in blocks)
    median_ms = statistics.median([block["t95_ms"] for block in blocks] or [math.nan])
    print(f"{len(runs)} runs from seed {arguments.first_seed}: {len(blocks)} blocks, ", end="")
    print(f"median t95 {median_ms:.0f} ms, {slow_count} above {PROMISED_T95_MS} ms")
    for key in "floor_ratio", "t95_ms":
        print(f"\nHighest {key}, with the overrides of scenarios/targets/headline.toml:")
        blocks.sort(key=operator.itemgetter(key), reverse=True)
        for block in blocks[:LISTED_BLOCK_COUNT]:
            print(
                f"{block['floor_ratio']:.2f} x floor, {block['t95_ms']:.0f} ms,",
                f"block {block['index']}:",
                shlex.join(f"--set={override}" for override in block["overrides"]),
            )
    return testnet_runs.report_errors(runs) or (3 if slow_count else 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--run-count", type=testnet_runs.parse_positive_integer, default=500)
    parser.add_argument("--max-node-count", type=testnet_runs.parse_positive_integer, default=1000)
    testnet_runs.add_run_arguments(parser)
    try:
        return search_conditions(parser.parse_args())
    except (OSError, ValueError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())
