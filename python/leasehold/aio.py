"""The client for asyncio.

When a cancelled call raises CancelledError it has stopped, and no longer touches its buffers. It
has used up no `reads`. A write may or may not have taken effect, as after `Unavailable`.
"""

import asyncio
import contextlib
import contextvars
import functools
import inspect
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Concatenate, ParamSpec, TypeVar

from leasehold import _late_gets, _pending, _torch_state, _wait_for, _workers
from leasehold._aio_arrivals import AsyncArrivals
from leasehold._aio_queue import AsyncBatch, AsyncQueue, AsyncShare
from leasehold._native import Client, _CallScope

__all__ = [
    "AsyncArrivals",
    "AsyncBatch",
    "AsyncClient",
    "AsyncQueue",
    "AsyncShare",
    "call",
    "consume",
]

_P = ParamSpec("_P")
_T = TypeVar("_T")


def call(
    function: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs
) -> Coroutine[Any, Any, _T]:
    """Awaits any function that blocks in a client, such as `lease.read` or `weights.fetch`.

    It runs in a thread, with the caller's context variables, CUDA streams and PyTorch modes. Its
    reads count once it has been awaited, so a cancellation uses none. Once it holds 16,384 reads,
    1 GiB, or half of the smallest node, the next raises `InvalidArgument`.
    """
    bound = functools.partial(function, *args, **kwargs)
    return _with_late_gets(
        bound, _torch_state.capture(), "waiting" if kwargs.get("wait") else "function"
    )


def consume(
    function: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs
) -> Coroutine[Any, Any, _T]:
    """`call`, for a function that reads without bound. Each read counts as the function gets it.

    A cancellation drops what it returns, so it must pass each value on by itself.
    """
    bound = functools.partial(function, *args, **kwargs)
    return _in_worker(bound, _torch_state.capture(), "consumer")


async def _with_late_gets(
    function: Callable[[], _T], settings: list[_torch_state.Setting], kind: _workers.Kind
) -> _T:
    try:
        return await _in_worker(function, settings, kind)
    except _late_gets.LateGets as raised:
        late = raised
    while True:
        try:
            result: _T = late.result_with(await _in_worker(late.read, settings, kind))
        except _late_gets.LateGets as again:
            late.take_over(again)
        else:
            return result


async def _in_worker(
    function: Callable[[], _T], settings: list[_torch_state.Setting], kind: _workers.Kind
) -> _T:
    """It is given the `settings`, since a task may begin after their `with` blocks have ended."""
    scope = _CallScope(kind != "consumer", _late_gets.is_a_get(function))
    scope.begin()
    _wait_for.pass_cancellations_on()
    context = contextvars.copy_context()
    loop = asyncio.get_running_loop()
    done = _pending.Wait(loop=loop)
    done.call = scope
    # The outcome stays out of futures: a traceback keeps those, and would keep a lease too.
    results: list[_T] = []
    errors: list[BaseException] = []

    def work() -> None:
        try:
            results.append(scope.run(lambda: context.run(_run_with, settings, function)))
        except BaseException as error:
            errors.append(error)

    def wake() -> None:
        with contextlib.suppress(RuntimeError):  # The loop has been closed.
            loop.call_soon_threadsafe(done.wake)

    job = _workers.Job(work, wake)
    relay = _wait_for.relay_to(scope.cancel)
    try:
        _workers.submit(job, kind)
        await done
        if relay:
            await relay.raise_if_stopped()
    except asyncio.CancelledError:
        scope.cancel()
        job.withdraw()
        # It polls, since a KeyboardInterrupt in the loop may have cut the wake-up off.
        while not job.ended:
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(_pending.POLL_SECONDS)
        if errors:
            scope.drop_error()
        results.clear()
        errors.clear()
        raise
    except BaseException:  # The coroutine cannot wait any more.
        scope.cancel()
        job.withdraw()
        raise
    finally:
        if relay:
            relay.close()
    if errors:
        scope.fail()
        raise errors.pop()
    return scope.finish(results)


def _run_with(settings: list[_torch_state.Setting], function: Callable[[], _T]) -> _T:
    with contextlib.ExitStack() as entered:
        for setting in settings:
            entered.enter_context(setting())
        result = function()
    if inspect.iscoroutine(result):
        result.close()
        raise TypeError(f"{result.__qualname__} does not block, and has not run; await it directly")
    return result


def _awaitable(
    method: Callable[Concatenate[Client, _P], _T], kind: _workers.Kind = "client"
) -> Callable[Concatenate["AsyncClient", _P], Coroutine[Any, Any, _T]]:
    # The calls on keys run without a thread each. The rest are rare, or do not wait for a node.
    prepare = getattr(Client, f"_prepare_{method.__name__}", None)
    writes = "put" in method.__name__ or "remove" in method.__name__

    async def awaited(self: "AsyncClient", /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        if prepare is None:
            bound = functools.partial(method, self.client, *args, **kwargs)
            return await _in_worker(bound, _torch_state.capture(), kind)
        pending = prepare(self.client, *args, **kwargs)
        waiting = bool(kwargs.get("wait"))
        result: _T = await _pending.result_of(pending, waiting=waiting, writes=writes)
        return result

    return functools.update_wrapper(awaited, method, updated=())


class AsyncClient:
    """`Client`'s calls as coroutines. `client` is the blocking client underneath."""

    def __init__(self, addresses: str, **options: Any) -> None:
        self.client = Client(addresses, **options)

    @classmethod
    def _over(cls, client: Client) -> "AsyncClient":
        made = cls.__new__(cls)
        made.client = client
        return made

    put = _awaitable(Client.put)
    put_many = _awaitable(Client.put_many)
    put_under = _awaitable(Client.put_under)
    put_many_under = _awaitable(Client.put_many_under)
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
    remove_all = _awaitable(Client.remove_all)
    create_job = _awaitable(Client.create_job)
    jobs = _awaitable(Client.jobs)
    remove_job = _awaitable(Client.remove_job)
    save = _awaitable(Client.save, "waiting")
    load = _awaitable(Client.load, "waiting")
    stats = _awaitable(Client.stats)
    transports = _awaitable(Client.transports)
    admin = _awaitable(Client.admin)
    close = _awaitable(Client.close)

    _queue_put = _awaitable(Client._queue_put)
    _queue_reserve = _awaitable(Client._queue_reserve)
    _queue_unreserve = _awaitable(Client._queue_unreserve)
    _queue_take = _awaitable(Client._queue_take)
    _queue_fetch = _awaitable(Client._queue_fetch)
    _queue_done = _awaitable(Client._queue_done)
    _queue_hand_back = _awaitable(Client._queue_hand_back)
    _queue_stats = _awaitable(Client._queue_stats)
    _queue_clear = _awaitable(Client._queue_clear)

    async def _in_thread(self, function: Callable[..., _T], *args: Any) -> _T:
        return await call(function, *args)

    def get_each(
        self, keys: Iterable[str | bytes], *, wait: float = 0.0, return_exceptions: bool = False
    ) -> AsyncArrivals:
        """`Client.get_each`, for `async for`."""
        arrivals = self.client.get_each(keys, wait=wait, return_exceptions=return_exceptions)
        return AsyncArrivals(self.client, arrivals)

    def queue(self, name: str | bytes, **options: Any) -> AsyncQueue:
        """`Client.queue`, with its options."""
        return AsyncQueue(self, self.client.queue(name, **options))

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *raised: object) -> None:
        await self.close()
