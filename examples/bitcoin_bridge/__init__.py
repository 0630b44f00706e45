"""Connects an unmodified node with Bitcoin's RPC interface to a relay; see docs/bridge.md."""
