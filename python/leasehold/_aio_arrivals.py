"""`AsyncClient.get_each`."""

import asyncio
from typing import Any

from leasehold import _pending
from leasehold._native import Arrivals, Client


class AsyncArrivals:
    """Gives (index, result) for each key, as they finish. A cancelled step loses no key."""

    def __init__(self, client: Client, arrivals: Arrivals) -> None:
        self._client, self._arrivals = client, arrivals

    def __aiter__(self) -> "AsyncArrivals":
        return self

    async def __anext__(self) -> tuple[int, Any]:
        await asyncio.sleep(0)  # Other tasks get their turn, however many keys are ready.
        while (item := self._arrivals._take()) is None:
            if self._arrivals._ended():
                self.close()
                raise StopAsyncIteration
            waiting = self._client._prepare__await_arrival(self._arrivals)
            await _pending.result_of(waiting, waiting=True, writes=False)
        return item

    def close(self) -> None:
        """Stops. The keys that it has not given stay unread."""
        self._arrivals.close()

    async def __aenter__(self) -> "AsyncArrivals":
        return self

    async def __aexit__(self, *raised: object) -> None:
        self.close()
