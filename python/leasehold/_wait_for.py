"""Lets a call hear at once of a cancellation that comes through `asyncio.wait_for`.

Before Python 3.12, that runs its awaitable as another task, waits on a future of its own, and
passes a cancellation on a turn later. A write could meanwhile land on the canceller's next one. The
private names below are those of 3.10 and 3.11, which no longer change.
"""

import asyncio
import collections
import functools
import gc
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any

from leasehold._native import _before_each_call

_LONGEST_DELAY = 1.0  # Of the cancellation itself, in seconds.


def _ready_callbacks(loop: Any) -> Any:
    """uvloop's have no name in Python, but are the only deque that it refers to."""
    if hasattr(loop, "_ready"):
        return loop._ready
    return next((each for each in gc.get_referents(loop) if type(each) is collections.deque), None)


def _waiters_on(future: Any) -> Iterator[Any]:
    """The futures of each `wait_for` whose cancellation would reach this one."""
    for callback, _ in getattr(future, "_callbacks", None) or ():
        if isinstance(callback, functools.partial):
            if callback.func is vars(asyncio.tasks)["_release_waiter"]:
                yield callback.args[0]
                yield from _waiters_on(callback.args[0])
        elif (task := getattr(callback, "__self__", None)) is not None:
            if getattr(task, "_fut_waiter", None) is future:
                yield from _waiters_on(task)
        elif getattr(callback, "__qualname__", "") == "gather.<locals>._done_callback":
            cell = callback.__closure__[callback.__code__.co_freevars.index("outer")]
            yield from _waiters_on(cell.cell_contents)


def _wait_for_of(task: Any) -> Any:
    """The innermost `wait_for` coroutine that it is in, if any."""
    found = None
    awaited = task.get_coro() if isinstance(task, asyncio.Task) else None
    while awaited:
        if getattr(awaited, "cr_code", None) is asyncio.tasks.wait_for.__code__:
            found = awaited
        awaited = getattr(awaited, "cr_await", None)
    return found


def _futures_under(future: Any) -> set[Any]:
    """It, and at least those that its cancellation would reach."""
    found, due = set(), [future]
    while due:
        if not asyncio.isfuture(future := due.pop()) or future in found:
            continue
        found.add(future)
        due += [getattr(future, "_fut_waiter", None), *getattr(future, "_children", ())]
        if (waiting := _wait_for_of(future)) and waiting.cr_frame:
            due.append(waiting.cr_frame.f_locals["fut"])
    return found


def _cancelled_wait_for(handle: Any) -> tuple[Any, Any] | None:
    """The waiter and the task of the `wait_for` which this ready callback wakes, if any."""
    parts = gc.get_referents(handle)  # Its function and its arguments are among these.
    waiter = next((each[0] for each in parts if type(each) is tuple and each), None)
    if type(waiter) is not asyncio.Future or not waiter.cancelled():
        return None
    tasks = (getattr(each, "__self__", None) for each in parts)
    return next(((waiter, task) for task in tasks if _wait_for_of(task)), None)


class _Watch(threading.local):
    """Nothing tells of a `wait_for` that is put around a task later. So each call of this thread
    first looks whether one has been cancelled, among the callbacks that its loop has yet to run."""

    def __init__(self) -> None:
        self.relays: dict[Any, set[Relay]] = {}  # By task.
        self._last_seen: Any = None

    def look(self) -> None:
        ready = _ready_callbacks(asyncio._get_running_loop()) if self.relays else None
        if not ready:
            return
        cancelled, tasks = set(), set()
        newest = len(ready) - 1  # Other threads may append.
        for place in range(newest, -1, -1):
            if (handle := ready[place]) is self._last_seen:
                break
            if found := _cancelled_wait_for(handle):
                cancelled.add(found[0])
                tasks |= _futures_under(found[1])
        self._last_seen = ready[newest]
        for relay in [each for task in tasks for each in self.relays.get(task, ())]:
            relay.hear_from(cancelled)


_watch = _Watch()
pass_cancellations_on = _watch.look


class _Cancel:
    """Takes the place of one waiter's `cancel`."""

    def __init__(self, waiter: Any) -> None:
        self.relays: set[Relay] = set()
        self._waiter = waiter

    def __call__(self, msg: Any = None) -> Any:
        for relay in self.relays:
            relay.hear_from({self._waiter})
        return type(self._waiter).cancel(self._waiter, msg)


class Relay:
    """Runs `stop` as soon as the current task's cancellation has begun its way down."""

    def __init__(self, stop: Callable[[], None]) -> None:
        self._stop = stop
        self._task = asyncio.current_task()
        self._waiters = set(_waiters_on(self._task))
        self._has_stopped = False
        _watch.relays.setdefault(self._task, set()).add(self)
        self._among = _watch.relays
        _before_each_call(pass_cancellations_on, True)
        for waiter in self._waiters:
            if not isinstance(waiter.cancel, _Cancel):
                waiter.cancel = _Cancel(waiter)
            waiter.cancel.relays.add(self)

    def hear_from(self, cancelled: set[Any]) -> None:
        # A gather that has raised leaves its other tasks.
        if not cancelled.isdisjoint(_waiters_on(self._task)):
            self._has_stopped = True
            self._stop()

    async def raise_if_stopped(self) -> None:
        """It waits for the cancellation, which would otherwise come during the task's clean-up."""
        if self._has_stopped:
            await asyncio.sleep(_LONGEST_DELAY)
            raise asyncio.CancelledError

    def close(self) -> None:
        self._among[self._task].remove(self)
        if not self._among[self._task]:
            del self._among[self._task]
        _before_each_call(pass_cancellations_on, False)
        for waiter in self._waiters:
            waiter.cancel.relays.remove(self)
            if not waiter.cancel.relays:
                del waiter.cancel


def relay_to(stop: Callable[[], None]) -> Relay | None:
    """None if there is no need of one."""
    return Relay(stop) if sys.version_info < (3, 12) else None
