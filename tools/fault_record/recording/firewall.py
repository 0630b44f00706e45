"""Drops packets in the run's network namespace."""

import subprocess
import threading

RULESET = """flush ruleset
table ip fault_record {{
    chain input {{
        type filter hook input priority 0;
        {rules}
    }}
}}
"""


class Firewall:
    def __init__(self) -> None:
        self._rules_by_owner: dict[str, list[str]] = {}
        self._lock = threading.Lock()

    def set_rules(self, owner: str, rules: list[str]) -> None:
        """Replaces the nft rules of owner."""
        with self._lock:
            self._rules_by_owner[owner] = rules
            text = "\n".join(rule for group in self._rules_by_owner.values() for rule in group)
            subprocess.run(
                ["nft", "-f", "-"], check=True, text=True, input=RULESET.format(rules=text)
            )
