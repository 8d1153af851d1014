"""Asynchronous GRPO through a cluster. `job` is the part to copy, and `__main__` runs it."""
