"""An example ledger that uses a blockrelay node; see docs/clients.md."""
