"""Checks a recorded run. Written from the documented formats; shares no code with the relay."""
