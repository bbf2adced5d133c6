"""Compares random sequences of system calls on a mount with the same on a local directory."""
