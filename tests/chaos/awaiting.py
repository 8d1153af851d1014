"""A blocking face for `AsyncClient`, so that every role can run on it. It cancels some calls."""

import asyncio
import random
import threading
from functools import partial
from typing import Any

from leasehold import aio

from .session import CancelledCallError

_READS = ("get", "get_many", "get_into", "get_many_into", "lease", "lease_many", "contains_many")
_WRITES = ("put", "put_many", "remove", "remove_many")
# A cancelled write is in doubt, and many of those would blunt the checker.
_CANCELLED_SHARE = dict.fromkeys(_READS, 0.15) | dict.fromkeys(_WRITES, 0.005)


class AwaitingClient:
    """Every thread's calls on keys run side by side on one loop. The others block as usual."""

    def __init__(self, client: aio.AsyncClient, rng: random.Random) -> None:
        self._client, self._rng = client, rng
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def __getattr__(self, name: str) -> Any:
        if name in _CANCELLED_SHARE:
            return partial(self._call, name)
        return getattr(self._client.client, name)

    def _call(self, name: str, *args: Any, **options: Any) -> Any:
        call = self._awaited(name, args, options)
        return asyncio.run_coroutine_threadsafe(call, self._loop).result()

    async def _awaited(self, name: str, args: Any, options: Any) -> Any:
        task = asyncio.ensure_future(getattr(self._client, name)(*args, **options))
        if self._rng.random() < _CANCELLED_SHARE[name]:
            self._loop.call_later(10 ** self._rng.uniform(-5, -1.5), task.cancel)
        try:
            return await task
        except asyncio.CancelledError:
            raise CancelledCallError(name) from None
