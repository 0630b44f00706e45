"""The parts of measure_pair.py."""
