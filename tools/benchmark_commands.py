#!/usr/bin/env python3
"""Times each client command, including its process start, on a short and on a long chain.

At size factor 1, the chain and the side branch have 500 tiny blocks each, and one block has 33 MB.
"""

import json
import subprocess
from pathlib import Path
from typing import Any

import benchmark_api
from benchmark_api import Benchmark, check_equal
from blockrelay_client import encode_transaction_list


class CommandBenchmark(Benchmark):
    def run_command(self, name: str, amount: float, unit: str, *arguments: str | Path) -> bytes:
        command = [self.program, *arguments, "--data-dir", self.data_directory]
        with self.measure_operation(name, amount, unit):
            return subprocess.check_output(command)

    def publish_chain(self, parent_id: str, block_count: int) -> list[str]:
        self.tip_id = parent_id
        body = encode_transaction_list([self.generator.randbytes(8)])
        return [self.publish_block(self.build_publish_request(body)) for _ in range(block_count)]

    def measure_block_commands(self, list_path: Path) -> None:
        megabytes = list_path.stat().st_size / 1e6
        archive_path = list_path.with_suffix(".block")
        block_id = (
            self.run_command("publish", megabytes, "MB", "publish", list_path).decode().strip()
        )
        export = "get-block", block_id, "--export", archive_path
        self.run_command("get-block --export", megabytes, "MB", *export)
        self.run_command("reject", megabytes, "MB", "reject", block_id)
        self.run_command("reject --undo", megabytes, "MB", "reject", "--undo", block_id)
        output = self.run_command("import", megabytes, "MB", "import", archive_path)
        check_equal("imported_id", output.decode().strip(), block_id)
        archive_path.unlink()
        self.tip_id = block_id

    def measure_chain_commands(self, count: int) -> None:
        fork_id = self.tip_id
        branch = self.publish_chain(fork_id, count)
        head_id = self.publish_chain(fork_id, count)[-1]

        def run_chain_command(name: str, *arguments: str) -> Any:
            return json.loads(self.run_command(name, count, "blocks", *arguments, "--json"))

        run_chain_command("set-head, other branch", "set-head", head_id)
        blocks = run_chain_command("side-blocks", "side-blocks")["blocks"]
        check_equal("side_block_ids", [block["block_id"] for block in blocks], branch)
        run_chain_command("status", "status")
        run_chain_command("get-block", "get-block", head_id)
        run_chain_command("reject", "reject", branch[0])
        state = run_chain_command(
            "set-head --finalized", "set-head", head_id, "--finalized", head_id
        )
        height = state["finalized_height"]
        result = run_chain_command("prune", "prune", "--retain-height-count", "0")
        check_equal("prune_height", result["prune_height"], height)
        run_chain_command("prune --undo", "prune", "--undo", str(height - count))

    def measure_all_operations(self, repetition_count: int) -> None:
        list_path = self.data_directory.with_name("block.txs")
        count = int(benchmark_api.BLOCK_TRANSACTION_COUNT * self.size_factor)
        list_path.write_bytes(
            encode_transaction_list(benchmark_api.make_transactions(self.generator, count))
        )
        for _ in range(repetition_count):
            self.measure_block_commands(list_path)
            self.measure_chain_commands(
                max(1, int(benchmark_api.REPLAYED_BLOCK_COUNT * self.size_factor))
            )


if __name__ == "__main__":
    benchmark_api.run_benchmark(CommandBenchmark, __doc__)
