"""The rules. Each is named after its violation, and has a mutation in mutations.py."""
