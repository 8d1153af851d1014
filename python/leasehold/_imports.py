"""Imports a heavy module at its first use.

A fork waits for such an import to end, since a child would inherit the module's lock held.
"""

import contextlib
import functools
import importlib
import logging  # noqa: F401  So that a fork takes its lock, which imports need, after ours.
import os
import threading
from typing import Any

# If it came with an import that a fork was waiting for, only the second half of its hook would run.
with contextlib.suppress(RuntimeError):  # It cannot be imported once the main thread has ended.
    importlib.import_module("concurrent.futures.thread")

_lock = threading.RLock()
os.register_at_fork(
    before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release
)


@functools.cache
def load(name: str) -> Any:
    with _lock:
        return importlib.import_module(name)
