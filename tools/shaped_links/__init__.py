"""The parts of measure_shaped_links.py."""
