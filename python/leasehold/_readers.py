"""Makes each asyncio task a reader of its own, which waits for the leases of the others.

Steps that only follow each other are one reader. So the task that a loop is run for is its thread,
and a task that ends leaves its leases to the one that awaits it.

It leaves asyncio for the program to import.
"""

import collections
import functools
import gc
import sys
import threading
from collections.abc import Iterable, Iterator
from typing import Any

from leasehold._native import (
    _ask_for_readers,
    _has_leases,
    _leave_leases,
    _new_reader,
    _pass_leases,
)

_THREAD = 0


class _Callbacks(threading.local):
    """A loop's callbacks run between the steps of its tasks, so they are another reader."""

    def __init__(self) -> None:
        self.reader = _new_reader()


_callbacks = _Callbacks()


def _of_current_task() -> int:
    task = sys.modules["asyncio"].current_task()
    return _callbacks.reader if task is None else _reader_of(task)


def _reader_of(task: Any) -> int:
    if not hasattr(task, "_leasehold_reader"):
        mark_given_tasks()
        caller = task._leasehold_caller = _caller_of_wait_for(task)
        if caller is not None:
            task._leasehold_reader = _reader_of(caller)
        else:
            is_main = any(map(_stops_the_loop, _callbacks_of(task)))
            task._leasehold_reader = _THREAD if is_main else _new_reader()
    return int(task._leasehold_reader)


def _callbacks_of(future: Any) -> list[Any]:
    return [callback for callback, _ in getattr(future, "_callbacks", None) or ()]


def _stops_the_loop(callback: Any) -> bool:
    return "run_until_complete" in getattr(callback, "__qualname__", "")


def _waiter_of_wait_for(callback: Any) -> Any:
    """Before Python 3.12, `wait_for` runs its awaitable as another task, and awaits this."""
    if sys.version_info >= (3, 12):
        return None
    release = sys.modules["asyncio.tasks"]._release_waiter
    is_one = isinstance(callback, functools.partial) and callback.func is release
    return callback.args[0] if is_one else None


def _caller_of_wait_for(task: Any) -> Any:
    """The task whose `wait_for` has started this one, if any."""
    if not hasattr(task, "_leasehold_given"):
        for waiter in map(_waiter_of_wait_for, _callbacks_of(task)):
            for wake in _callbacks_of(waiter):
                return getattr(wake, "__self__", None)
    return None


@functools.cache
def mark_given_tasks() -> None:
    """Only its `ensure_future` sees whether `wait_for` was given a task, or has to start one."""
    if sys.version_info >= (3, 12):
        return
    tasks = vars(sys.modules["asyncio.tasks"])
    ensure_future = tasks["ensure_future"]

    @functools.wraps(ensure_future)
    def marking(coro_or_future: Any, **options: Any) -> Any:
        if isinstance(coro_or_future, (tasks["Task"], tasks["_PyTask"])):
            coro_or_future._leasehold_given = True
        return ensure_future(coro_or_future, **options)

    tasks["ensure_future"] = marking


def note_leases() -> None:
    """The present task may have been given some."""
    if (task := sys.modules["asyncio"].current_task()) is not None:
        _bequeath(task)


def _bequeath(task: Any) -> None:
    """Its callback goes first, while the others' futures still say who awaits them."""
    if not _has_leases(_reader_of(task)):
        return
    while task._leasehold_caller is not None:
        task = task._leasehold_caller
    others = [*(task._callbacks or ())]
    if others and others[0][0] is _on_end:
        return
    for callback, _ in others:
        task.remove_done_callback(callback)
    task.add_done_callback(_on_end)
    for callback, context in others:
        task.add_done_callback(callback, context=context)


def _on_end(task: Any) -> None:
    reader, heir = _reader_of(task), _heir(task, _callbacks_due(task))
    if heir is not None:
        _pass_on(reader, heir)
        return
    _leave_leases(reader)
    if not task.cancelled() and task._exception is None:
        task.result = functools.partial(_claim, reader, task.result())


def _pass_on(reader: int, heir: Any) -> None:
    _pass_leases(reader, _THREAD if heir is _THREAD else _reader_of(heir))
    if heir is not _THREAD:
        _bequeath(heir)


def _claim(reader: int, result: Any) -> Any:
    """The `result` of a task that has left its leases to nobody."""
    asyncio = sys.modules["asyncio"]
    if (heir := asyncio.current_task() if asyncio._get_running_loop() else _THREAD) is not None:
        _pass_on(reader, heir)
    return result


def ready_callbacks(loop: Any) -> Any:
    """uvloop's have no name in Python, but are the only deque that it refers to."""
    if hasattr(loop, "_ready"):
        return loop._ready
    return next((each for each in gc.get_referents(loop) if type(each) is collections.deque), None)


def _callbacks_due(future: Any) -> Iterator[Any]:
    """For the first callback of one that is done: the others, which its loop will run next."""
    ready = ready_callbacks(future.get_loop()) or ()
    for place in range(len(ready)):  # Other threads may append.
        parts = gc.get_referents(ready[place])
        if not any(type(each) is tuple and each and each[0] is future for each in parts):
            return
        yield from (each for each in parts if callable(each) and not isinstance(each, type))


def _heir(future: Any, callbacks: Iterable[Any]) -> Any:
    """The first task that awaits the future, or the thread if its loop is run for that."""
    for callback in callbacks:
        if _stops_the_loop(callback):
            return _THREAD
        if getattr(task := getattr(callback, "__self__", None), "_fut_waiter", None) is future:
            return task
        outer = _future_around(callback)
        if outer is not None and (heir := _heir(outer, _callbacks_of(outer))) is not None:
            return heir
    return None


def _future_around(callback: Any) -> Any:
    """That of the `gather`, `shield`, `wait`, `wait_for` or `TaskGroup` which has the callback."""
    if not getattr(callback, "__globals__", {}).get("__name__", "").startswith("asyncio."):
        return _waiter_of_wait_for(callback)
    if hasattr(callback, "__self__"):
        return getattr(callback.__self__, "_on_completed_fut", None)
    for name, cell in zip(callback.__code__.co_freevars, callback.__closure__ or (), strict=True):
        if name in ("outer", "waiter"):
            return cell.cell_contents
    return None


_ask_for_readers(_of_current_task, note_leases)
