"""The parts of measure_machines.py."""
