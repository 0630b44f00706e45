"""Token buckets of the Linux kernel."""

import contextlib
import subprocess
from collections.abc import Iterator

ETHERNET_HEADER_BYTES = 14


def run_command(command: str) -> str:
    """Splits command at spaces, and returns its output."""
    return subprocess.check_output(command.split(), text=True)


@contextlib.contextmanager
def create_token_bucket(
    name: str, mbps: float, burst_bytes: int, queue_ms: float
) -> Iterator[None]:
    """Creates a device that shapes the packets that are redirected to it.

    Like the testnet's link model, it counts IP bytes, and its queue excludes the burst.
    """
    run_command(f"ip link add {name} up txqueuelen 10000 type ifb")
    try:
        run_command(
            f"tc qdisc add dev {name} root stab overhead {-ETHERNET_HEADER_BYTES} tbf"
            f" rate {mbps}mbit burst {burst_bytes} limit {round(mbps * 125 * queue_ms)}"
        )
        yield
    finally:
        run_command(f"ip link delete {name}")


@contextlib.contextmanager
def redirect_packets(interface: str, selector: str, **devices: str) -> Iterator[None]:
    """selector has the syntax of tc-u32. devices maps ingress and egress to a device's name."""
    run_command(f"tc qdisc add dev {interface} clsact")
    try:
        for direction, device in devices.items():
            run_command(
                f"tc filter add dev {interface} {direction} protocol ip u32 {selector}"
                f" action mirred egress redirect dev {device}"
            )
        yield
    finally:
        run_command(f"tc qdisc delete dev {interface} clsact")
