"""Daemon threads that run blocking functions for coroutines.

`ThreadPoolExecutor` would not do: the interpreter waits for its threads at exit, and it refuses
work once the main thread has ended.
"""

import functools
import os
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future

# Threads start on demand. Calls with a `wait` have their own, so that however many there are, the
# puts and removes that would end their waits still run.
_THREADS = 32
_WAITING_THREADS = 1024


class _Pool:
    def __init__(self, limit: int) -> None:
        self._jobs: queue.SimpleQueue[tuple[Future[None], Callable[[], None]]] = queue.SimpleQueue()
        self._idle = threading.Semaphore(0)
        self._unstarted = threading.Semaphore(limit)

    def submit(self, work: Callable[[], None]) -> Future[None]:
        if not self._idle.acquire(blocking=False) and self._unstarted.acquire(blocking=False):
            threading.Thread(target=self._serve, name="leasehold", daemon=True).start()
        job: Future[None] = Future()
        self._jobs.put((job, work))
        return job

    def _serve(self) -> None:
        while True:
            self._run(*self._jobs.get())

    def _run(self, job: Future[None], work: Callable[[], None]) -> None:
        if running := job.set_running_or_notify_cancel():
            work()
        self._idle.release()
        if running:
            job.set_result(None)


@functools.cache
def _pool(waiting: bool) -> _Pool:
    return _Pool(_WAITING_THREADS if waiting else _THREADS)


os.register_at_fork(after_in_child=_pool.cache_clear)


def submit(work: Callable[[], None], *, waiting: bool) -> Future[None]:
    """Has `work`, which must not raise, run in a thread."""
    return _pool(waiting).submit(work)
