"""Relays the blocks of an unmodified node that has Bitcoin's RPC interface."""

import argparse
import logging
import signal
import sys
from http.client import InvalidURL
from pathlib import Path

from blockrelay_client import Endpoint, RelayClient, RelayError

from .bridge import Bridge
from .errors import FinalityConflictError
from .publisher import ChainOptions
from .rpc import AuthenticationError, RpcClient


def parse_block_count(text: str) -> int:
    if not text.isdecimal():
        raise argparse.ArgumentTypeError(f"{text!r} is not a non-negative integer")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bitcoin_bridge", description=__doc__)
    add_option = parser.add_argument
    add_option("--rpc-address", required=True, help="HOST:PORT of the node's RPC interface")
    add_option("--rpc-cookie", type=Path, required=True, help="a file with USER:PASSWORD")
    relay = parser.add_mutually_exclusive_group(required=True)
    relay.add_argument("--data-dir", type=Path, help="the relay's data directory")
    relay.add_argument("--api-url", help="the relay's http://HOST:PORT or unix:PATH")
    add_option("--token-file", type=Path, help="the relay's api.token, with --api-url")
    add_option(
        "--base-height",
        type=parse_block_count,
        help="the native height below the relay's first block; equal on all bridges; "
        "default 0, unless the relay's chain contradicts that",
    )
    add_option("--publish", action="store_true", help="publish blocks with the relay's key")
    add_option(
        "--coinbase-tag",
        type=bytes.fromhex,
        default=b"",
        help="hex bytes in this miner's coinbase; other blocks are published after a delay",
    )
    add_option(
        "--finality-depth",
        type=parse_block_count,
        help="report the block this far below the head as final",
    )
    arguments = parser.parse_args()
    if bool(arguments.api_url) != bool(arguments.token_file):
        parser.error("--api-url and --token-file require each other")
    return arguments


def create_relay_client(arguments: argparse.Namespace) -> RelayClient:
    if arguments.data_dir:
        return RelayClient(arguments.data_dir)
    address = arguments.api_url.removeprefix("http://").removesuffix("/")
    return RelayClient(Endpoint(address, arguments.token_file.read_text(encoding="utf-8-sig")))


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    options = ChainOptions(
        base_height=arguments.base_height or 0,
        has_explicit_base_height=arguments.base_height is not None,
        is_publishing=arguments.publish,
        coinbase_tag=arguments.coinbase_tag,
        finality_depth=arguments.finality_depth,
    )
    try:
        Bridge(
            lambda: RpcClient(arguments.rpc_address, arguments.rpc_cookie),
            create_relay_client(arguments),
            options,
        ).run_until_failure()
    except (
        RelayError,
        AuthenticationError,
        FinalityConflictError,
        InvalidURL,
        OSError,
        ValueError,
    ) as error:
        sys.exit(f"bitcoin_bridge: {error}")


if __name__ == "__main__":
    main()
