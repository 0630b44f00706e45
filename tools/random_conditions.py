"""Draws the overrides of scenarios/targets/headline.toml for tools/search_conditions.py."""

import random

Settings = dict[str, object]

MEAN_TRANSACTION_BYTES = 213
# Bounds a run's time: the bytes that one node needs for all blocks.
MAX_NEEDED_BYTES = 40e6


def draw_subrange(generator: random.Random, minimum: int, maximum: int) -> list[int]:
    """Each bound is the minimum or the maximum with probability 1/4 each."""
    return sorted(
        generator.choice([minimum, maximum, *2 * [generator.randint(minimum, maximum)]])
        for _ in range(2)
    )


def draw_log_uniform(generator: random.Random, minimum: float, maximum: float) -> float:
    return float(minimum * (maximum / minimum) ** generator.random())


def draw_promised_settings(generator: random.Random, max_node_count: int) -> Settings:
    """Stays within the conditions of promise 5."""
    settings: Settings = {
        "network.node_count": round(draw_log_uniform(generator, 50, max_node_count)),
        "network.peer_count": draw_subrange(generator, 8, 12),
        "network.uplink_mbps": draw_subrange(generator, 50, 200),
        "network.rtt_ms": draw_subrange(generator, 20, 250),
        "network.rtt_model": generator.choice(["uniform", "regions"]),
        "network.queue_ms": draw_subrange(generator, 2, 200),
        "workload.miss_percent": draw_subrange(generator, 0, 10),
        "workload.shared_miss_fraction": round(generator.random(), 2),
        "workload.transaction_sizes": generator.choice(["lognormal", "fixed", "pareto"]),
        "workload.producer_selection": generator.choice(["zipf", "uniform", "slowest_uplink"]),
    }
    optional_settings: Settings = {
        "network.loss_percent": [value / 10 for value in draw_subrange(generator, 0, 20)],
        "network.loss_burst_length": generator.randint(2, 8),
        "network.background_mbps": generator.randint(1, 10),
        "network.jitter_ms": draw_subrange(generator, 0, 50),
        "network.jitter_reorders": "false",
        "network.burst_bytes": draw_subrange(generator, 0, 256_000),
        "network.symmetric_percent": generator.randint(10, 100),
        "network.fair_queueing_percent": generator.randint(10, 100),
        "network.tcp_flow_percent": generator.randint(10, 100),
        "network.wakeup_delay_ms": draw_subrange(generator, 0, 20),
    }
    return settings | {
        key: value for key, value in optional_settings.items() if generator.random() < 0.3
    }


def draw_traffic_settings(generator: random.Random, max_node_count: int) -> Settings:
    """Adds any block size, interval and misses, empty pools, competitors, machines and outages."""
    settings = draw_promised_settings(generator, max_node_count)
    interval_s = round(draw_log_uniform(generator, 0.25, 10), 2)
    block_count = 2 if interval_s > 3 else 6
    miss_percent = draw_subrange(generator, 0, generator.choice([10, 10, 30, 100]))
    cold_node_percent = generator.randint(1, 20) if generator.random() < 0.2 else 0
    competitor_count = generator.randint(2, 8) if generator.random() < 0.25 else 1
    needed_fraction = 0.02 + (sum(miss_percent) / 2 + cold_node_percent) / 100
    max_block_bytes = MAX_NEEDED_BYTES / needed_fraction / (block_count + competitor_count - 1)
    block_bytes = round(draw_log_uniform(generator, 1e6, min(128e6, max_block_bytes)))
    settings |= {
        "workload.block_count": block_count,
        "workload.block_interval_s": interval_s,
        "workload.block_bytes": block_bytes,
        "workload.transaction_count": block_bytes // MEAN_TRANSACTION_BYTES,
        "workload.miss_percent": miss_percent,
        "workload.cold_node_percent": cold_node_percent,
        "workload.producer_count": generator.choice([8, 500]),
    }
    if competitor_count > 1:
        settings |= {
            "fork.0.competitor_count": competitor_count,
            "fork.0.offset_ms": generator.choice([0, generator.randint(1, 300)]),
            "fork.0.overlap_percent": generator.choice([90, generator.randint(0, 100)]),
        }
    if generator.random() < 0.3:
        settings["network.uplink_mbps"] = [generator.randint(15, 50), generator.randint(50, 200)]
    if generator.random() < 0.4:
        settings |= {
            "machine.core_count": 2,
            "machine.busy_thread_count": generator.choice([0, 2]),
            "machine.disk_mb_per_s": draw_subrange(generator, 125, 500),
        }
    if generator.random() < 0.25:
        settings |= {
            "fault.0.kind": generator.choice(["kill", "wipe", "pause", "partition"]),
            "fault.0.node_percent": generator.randint(2, 20),
            "fault.0.offset_ms": generator.randint(0, 500),
            "fault.0.duration_s": generator.randint(1, 5),
        }
    return settings
