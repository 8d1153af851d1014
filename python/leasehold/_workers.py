"""Daemon threads that run blocking functions for coroutines.

`ThreadPoolExecutor` would not do: the interpreter waits for its threads at exit, and it refuses
work once the main thread has ended.
"""

import functools
import os
import queue
import threading
from collections.abc import Callable
from typing import Literal, TypeVar

_T = TypeVar("_T")

# Threads start on demand. Each kind of work has its own, so that however many functions wait or
# consume, the calls that would end them still run.
Kind = Literal["function", "waiting", "consumer", "client"]
_THREADS: dict[Kind, int] = {"function": 32, "waiting": 1024, "consumer": 1024, "client": 32}


class Job:
    """`work`, and then `notify`, to be run once in a thread. Neither may raise."""

    def __init__(self, work: Callable[[], None], notify: Callable[[], None]) -> None:
        self.ended = False
        self.notify = notify
        self._unclaimed = [work]

    def run(self) -> None:
        if work := _take(self._unclaimed):
            work()
            self.ended = True

    def withdraw(self) -> None:
        """Ends it at once, if it has not begun."""
        if _take(self._unclaimed):
            self.ended = True


def _take(items: list[_T]) -> _T | None:
    try:
        return items.pop()
    except IndexError:
        return None


class _Pool:
    """It takes no lock, which a KeyboardInterrupt could leave held. Lists stand for semaphores."""

    def __init__(self, limit: int) -> None:
        self._jobs: queue.SimpleQueue[Job] = queue.SimpleQueue()
        self._idle: list[bool] = []
        self._unstarted = [True] * limit

    def submit(self, job: Job) -> None:
        if not _take(self._idle) and _take(self._unstarted):
            try:
                threading.Thread(target=self._serve, name="leasehold", daemon=True).start()
            except BaseException:
                self._unstarted.append(True)
                raise
        self._jobs.put(job)

    def _serve(self) -> None:
        while True:
            self._run(self._jobs.get())

    def _run(self, job: Job) -> None:
        job.run()
        self._idle.append(True)
        job.notify()


@functools.cache
def _pool(kind: Kind) -> _Pool:
    return _Pool(_THREADS[kind])


os.register_at_fork(after_in_child=_pool.cache_clear)


def submit(job: Job, kind: Kind) -> None:
    _pool(kind).submit(job)
