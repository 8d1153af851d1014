"""Makes each asyncio task a reader of its own, which waits for the leases of the others.

It leaves asyncio for the program to import.
"""

import functools
import sys
from typing import Any

from leasehold._native import _ask_for_readers, _new_reader


def _of_current_task() -> int:
    task = sys.modules["asyncio"].current_task()
    return 0 if task is None else _reader_of(task)


def _reader_of(task: Any) -> int:
    if not hasattr(task, "_leasehold_reader"):
        caller = _caller_of_wait_for(task) if sys.version_info < (3, 12) else None
        task._leasehold_reader = _new_reader() if caller is None else _reader_of(caller)
    return int(task._leasehold_reader)


def _caller_of_wait_for(task: Any) -> Any:
    """Before Python 3.12, `wait_for` runs its awaitable as another task."""
    release = sys.modules["asyncio.tasks"]._release_waiter
    for callback, _ in task._callbacks or ():
        if isinstance(callback, functools.partial) and callback.func is release:
            for wake, _ in callback.args[0]._callbacks or ():
                return getattr(wake, "__self__", None)
    return None


_ask_for_readers(_of_current_task)
