"""The run's network: a router, a namespace for each node, and NATs.

The recorder's own private namespace is the router, and has no other interface. Each node has one
link for its peers, and one for its API that no fault or rate limit affects.
"""

import subprocess
import threading
from pathlib import Path

# The documentation ranges of RFC 5737, which a node treats as public.
PUBLIC_PREFIXES = ["192.0.2", "198.51.100", "203.0.113"]
ROUTER_RULESET = """flush ruleset
table ip router {{
    chain forward {{
        type filter hook forward priority 0;
        {rules}
    }}
}}
"""
NAT_RULESET = """flush ruleset
table ip nat {{
    chain postrouting {{
        type nat hook postrouting priority 100;
        oifname uplink masquerade {flags}
    }}
    chain input {{
        type filter hook input priority 0;
        iifname uplink drop
    }}
}}
"""


def get_command_prefix(namespace: str | None) -> list[str]:
    """None is the router's namespace."""
    return ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []


def run_command(namespace: str | None, command: str, text: str | None = None) -> None:
    arguments = [*get_command_prefix(namespace), *command.split()]
    subprocess.run(arguments, check=True, text=True, input=text)


def create_namespace(namespace: str) -> None:
    run_command(None, f"ip netns add {namespace}")
    run_command(namespace, "ip link set lo up")


def connect_namespace(
    parent: str | None, interface: str, child: str, child_interface: str, prefix: str, offset: int
) -> str:
    """Creates a /30 link at prefix.offset. Returns the address of child's end."""
    peer = f"peer name {child_interface} netns {child}"
    run_command(parent, f"ip link add name {interface} type veth {peer}")
    for namespace, name, index in ((parent, interface, 1), (child, child_interface, 2)):
        run_command(namespace, f"ip address add {prefix}.{offset + index}/30 dev {name}")
        run_command(namespace, f"ip link set dev {name} up")
    if child_interface == "uplink":
        run_command(child, f"ip route add default via {prefix}.{offset + 1}")
    return f"{prefix}.{offset + 2}"


class Host:
    """The namespaces of one node. The router's interface to it has the node's name."""

    def __init__(self, name: str, index: int, has_nat: bool, uplink_mbps: float | None) -> None:
        self.nat_namespace = f"{name}-nat" if has_nat else None
        self.command_prefix = get_command_prefix(name)
        create_namespace(name)
        self.api_ip = connect_namespace(None, f"{name}-api", name, "api", f"10.0.{index}", 0)
        if nat := self.nat_namespace:
            create_namespace(nat)
            connect_namespace(nat, "lan", name, "uplink", "192.168.0", 0)
            run_command(nat, "dd status=none of=/proc/sys/net/ipv4/ip_forward", "1")
            run_command(nat, "nft -f -", NAT_RULESET.format(flags=""))
        prefix, offset = PUBLIC_PREFIXES[index % 3], index // 3 * 4
        self.public_ip = connect_namespace(None, name, nat or name, "uplink", prefix, offset)
        self._gateway_ip = f"{prefix}.{offset + 1}"
        if uplink_mbps:
            limits = f"rate {uplink_mbps}mbit burst 64k latency 50ms"
            run_command(name, f"tc qdisc add dev uplink root tbf {limits}")

    def restart_nat(self) -> None:
        """The NAT forgets its connections, and then chooses random ports."""
        run_command(self.nat_namespace, "nft -f -", NAT_RULESET.format(flags="random"))
        commands = "link set dev uplink down\nlink set dev uplink up\n"
        commands += f"route add default via {self._gateway_ip}\n"
        run_command(self.nat_namespace, "ip -batch -", commands)


class Router:
    """Requires private mount and network namespaces."""

    def __init__(self) -> None:
        self._rules_by_owner: dict[str, list[str]] = {}
        self._lock = threading.Lock()
        run_command(None, "mount -t tmpfs tmpfs /run")  # Hides the names of the namespaces.
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def set_rules(self, owner: str, rules: list[str]) -> None:
        """Replaces the nft rules of owner. They apply to the packets between nodes."""
        with self._lock:
            self._rules_by_owner[owner] = rules
            text = "\n".join(rule for group in self._rules_by_owner.values() for rule in group)
            run_command(None, "nft -f -", ROUTER_RULESET.format(rules=text))


def list_drop_rules(name: str, condition: str = "") -> list[str]:
    """Returns the rules that drop the packets from and to a node."""
    return [f"{direction} {name} {condition} drop" for direction in ("iifname", "oifname")]
