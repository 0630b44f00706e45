#!/usr/bin/python3
"""Searches random conditions for the slowest blocks.

With --conditions=promised, every run has 32 MB blocks, 8 to 12 peers, uplinks of 50 to 200 Mbit/s,
round trips of 20 to 250 ms and pools that hold 90 to 100% of a block. The seed selects subranges
and link conditions. The exit status is 3 if a t95 exceeds 3 s.

With --conditions=any, it also selects the block size, the interval, up to 100% misses, empty pools,
competitors, slower uplinks, machines and outages. The exit status is 3 if t95 / limit has a median
above 1.5 or a maximum above 2.
"""

import argparse
import math
import operator
import random
import shlex
import statistics
import sys
from typing import Any

import testnet_runs
from random_conditions import draw_promised_settings, draw_traffic_settings
from testnet_runs import TARGET_DIRECTORY, Run

PROMISED_T95_MS = 3000
MAX_MEDIAN_LIMIT_RATIO = 1.5
MAX_LIMIT_RATIO = 2
LISTED_RUN_COUNT = 5
# Exceeds the limit of the slowest conditions several times.
TRAFFIC_OBSERVATION_TIMEOUT_S = 300
DRAW_FUNCTIONS = {"promised": draw_promised_settings, "any": draw_traffic_settings}


def plan_run(seed: int, arguments: argparse.Namespace) -> Run:
    draw_settings = DRAW_FUNCTIONS[arguments.conditions]
    settings = {"seed": seed} | draw_settings(random.Random(seed), arguments.max_node_count)
    overrides = [f"{key}={value}".replace(" ", "") for key, value in settings.items()]
    return Run(f"seed-{seed}", TARGET_DIRECTORY / "headline.toml", overrides + arguments.set)


def print_worst_blocks(blocks: list[dict[str, Any]], key: str) -> None:
    """Lists only the worst block of each run."""
    print(f"\nHighest {key}, with the overrides of scenarios/targets/headline.toml:")
    worst_blocks: dict[Run, dict[str, Any]] = {}
    for block in sorted(blocks, key=operator.itemgetter(key), reverse=True):
        worst_blocks.setdefault(block["run"], block)
    for run, block in list(worst_blocks.items())[:LISTED_RUN_COUNT]:
        print(
            f"{block['limit_ratio']:.2f} x limit, {block['t95_ms']:.0f} ms,",
            f"block {block['index']}.{block['competitor_index']}:",
            shlex.join(f"--set={override}" for override in run.overrides),
        )


def search_conditions(arguments: argparse.Namespace) -> int:
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.run_count)
    runs = [plan_run(seed, arguments) for seed in seeds]
    if arguments.conditions == "any":
        arguments.option.append(f"--observation-timeout-s={TRAFFIC_OBSERVATION_TIMEOUT_S}")
    testnet_runs.execute_runs(runs, arguments)
    blocks = [
        block | {"limit_ratio": block["t95_ms"] / block["limit_ms"], "run": run}
        for run in runs
        for block in run.list_blocks()
        if block["eligible_count"] > 0
    ]
    slow_count = sum(block["t95_ms"] > PROMISED_T95_MS for block in blocks)
    median_ms = statistics.median([block["t95_ms"] for block in blocks] or [math.nan])
    ratios = [block["limit_ratio"] for block in blocks] or [math.nan]
    print(f"{len(runs)} runs from seed {arguments.first_seed}: {len(blocks)} blocks, ", end="")
    print(f"median t95 {median_ms:.0f} ms, {slow_count} above {PROMISED_T95_MS} ms")
    print(
        f"t95 / limit: median {statistics.median(ratios):.2f}, worst {max(ratios):.2f},",
        f"{sum(ratio > MAX_LIMIT_RATIO for ratio in ratios)} above {MAX_LIMIT_RATIO}",
    )
    for key in "limit_ratio", "t95_ms":
        print_worst_blocks(blocks, key)
    is_slow = slow_count > 0
    if arguments.conditions == "any":
        is_slow = (
            statistics.median(ratios) > MAX_MEDIAN_LIMIT_RATIO or max(ratios) > MAX_LIMIT_RATIO
        )
    return testnet_runs.report_errors(runs) or (3 if is_slow else 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--conditions", choices=DRAW_FUNCTIONS, default="promised")
    parser.add_argument("--run-count", type=testnet_runs.parse_positive_integer, default=500)
    parser.add_argument("--max-node-count", type=testnet_runs.parse_positive_integer, default=1000)
    testnet_runs.add_run_arguments(parser)
    try:
        return search_conditions(parser.parse_args())
    except (OSError, ValueError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())
