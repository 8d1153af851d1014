"""Lets a call hear at once of a cancellation that comes through `asyncio.wait_for`.

Before Python 3.12, that runs its awaitable as another task, waits on a future of its own, and
passes a cancellation on a turn later. A write could meanwhile land on the canceller's next one. The
private names below are those of 3.10 and 3.11, which no longer change.
"""

import asyncio
import functools
import sys
from collections.abc import Callable, Iterator
from typing import Any

_LONGEST_DELAY = 1.0  # Of the cancellation itself, in seconds.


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


class _Cancel:
    """Takes the place of one waiter's `cancel`."""

    def __init__(self, waiter: Any) -> None:
        self.relays: set[Relay] = set()
        self._waiter = waiter

    def __call__(self, msg: Any = None) -> Any:
        for relay in self.relays:
            relay.hear_from(self._waiter)
        return type(self._waiter).cancel(self._waiter, msg)


class Relay:
    """Runs `stop` as soon as the current task's cancellation has begun its way down."""

    def __init__(self, stop: Callable[[], None], waiters: list[Any]) -> None:
        self._stop = stop
        self._task = asyncio.current_task()
        self._waiters = set(waiters)
        self._has_stopped = False
        for waiter in self._waiters:
            if not isinstance(waiter.cancel, _Cancel):
                waiter.cancel = _Cancel(waiter)
            waiter.cancel.relays.add(self)

    def hear_from(self, waiter: Any) -> None:
        if waiter in _waiters_on(self._task):  # A gather that has raised leaves its other tasks.
            self._has_stopped = True
            self._stop()

    async def raise_if_stopped(self) -> None:
        """It waits for the cancellation, which would otherwise come during the task's clean-up."""
        if self._has_stopped:
            await asyncio.sleep(_LONGEST_DELAY)
            raise asyncio.CancelledError

    def close(self) -> None:
        for waiter in self._waiters:
            waiter.cancel.relays.remove(self)
            if not waiter.cancel.relays:
                del waiter.cancel


def relay_to(stop: Callable[[], None]) -> Relay | None:
    """None if there is no need of one."""
    waiters = [*_waiters_on(asyncio.current_task())] if sys.version_info < (3, 12) else []
    return Relay(stop, waiters) if waiters else None
