"""Starts Sowatch's programs as processes, and injects faults. See ../README.md."""
