"""The client for asyncio. Each call runs in a worker thread, where it does not hold the GIL.

When a cancelled call raises CancelledError it has stopped, and no longer touches its buffers. As
after `Unavailable`, it may or may not have taken effect.
"""

import asyncio
import contextlib
import contextvars
import functools
import os
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import CancelledError, ThreadPoolExecutor
from typing import Any, Concatenate, ParamSpec, TypeVar

from leasehold._native import Client, on_blocked

__all__ = ["AsyncClient", "call"]

_P = ParamSpec("_P")
_T = TypeVar("_T")

# Threads start on demand. Calls with a `wait` have their own, so that however many there are, the
# puts and removes that would end their waits still run.
_THREADS = 32
_WAITING_THREADS = 1024


@functools.cache
def _pool(waiting: bool) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(_WAITING_THREADS if waiting else _THREADS, "leasehold")


os.register_at_fork(after_in_child=_pool.cache_clear)


async def call(function: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
    """Awaits any function that blocks in a client, such as `lease.read` or `weights.fetch`."""
    cancelled = threading.Event()

    def stop_if_cancelled() -> None:
        if cancelled.is_set():
            raise CancelledError

    context = contextvars.copy_context()
    context.run(on_blocked.set, stop_if_cancelled)
    # The result stays out of the futures: a traceback keeps those, and would keep a lease too.
    results: list[_T] = []
    pool = _pool(bool(kwargs.get("wait")))
    job = pool.submit(context.run, lambda: results.append(function(*args, **kwargs)))
    done = asyncio.wrap_future(job)
    try:
        await asyncio.wait([done])
    except asyncio.CancelledError:
        cancelled.set()
        job.cancel()
        await _outlast(done)
        results.clear()
        raise
    done.result()
    return results.pop()


async def _outlast(done: asyncio.Future[None]) -> None:
    """Returns once `done` is, whatever cancellations come, and discards its exception."""
    while not done.done():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.wait([done])
    if not done.cancelled():
        done.exception()


def _awaitable(
    method: Callable[Concatenate[Client, _P], _T],
) -> Callable[Concatenate["AsyncClient", _P], Coroutine[Any, Any, _T]]:
    async def awaited(self: "AsyncClient", /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        return await call(method, self.client, *args, **kwargs)

    return functools.update_wrapper(awaited, method, updated=())


class AsyncClient:
    """`Client`'s calls as coroutines. `client` is the blocking client underneath."""

    def __init__(self, addresses: str, **options: Any) -> None:
        self.client = Client(addresses, **options)

    put = _awaitable(Client.put)
    put_many = _awaitable(Client.put_many)
    get = _awaitable(Client.get)
    get_many = _awaitable(Client.get_many)
    get_into = _awaitable(Client.get_into)
    get_many_into = _awaitable(Client.get_many_into)
    lease = _awaitable(Client.lease)
    lease_many = _awaitable(Client.lease_many)
    read_many = _awaitable(Client.read_many)
    release = _awaitable(Client.release)
    release_many = _awaitable(Client.release_many)
    contains = _awaitable(Client.contains)
    contains_many = _awaitable(Client.contains_many)
    list = _awaitable(Client.list)
    remove = _awaitable(Client.remove)
    remove_many = _awaitable(Client.remove_many)
    remove_prefix = _awaitable(Client.remove_prefix)
    stats = _awaitable(Client.stats)
    admin = _awaitable(Client.admin)
    close = _awaitable(Client.close)

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *raised: object) -> None:
        await self.close()
