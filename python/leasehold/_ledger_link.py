"""Calls the ledger of a TransferQueue job, which is in its controller."""

import asyncio
import contextlib
import itertools
import os
import secrets
import threading
from collections.abc import Iterator
from typing import Any

import zmq
from transfer_queue.metadata import BatchMeta
from transfer_queue.utils.zmq_utils import ZMQMessage, ZMQSocketPool

from leasehold._errors import Unavailable
from leasehold._ledger import ANSWER, REFUSALS, REQUEST, STAMP, Named
from leasehold._ledger_service import SIDE_CALLS, SIDE_SOCKET

# In seconds, as TransferQueue 0.2 has it for its own calls. Earlier versions have none.
_TIMEOUT = int(os.environ.get("TQ_CONTROLLER_SEND_RECV_TIMEOUT", "200"))


class Refused(RuntimeError):
    """The controller has answered with an error, as TransferQueue's own client reports it."""


def samples_of(meta: BatchMeta) -> list[Named]:
    stamps = [own.get(STAMP) for own in meta._custom_backend_meta]
    return [*zip(meta.global_indexes, meta.partition_ids, stamps, strict=True)]


class _Calls:
    """Numbers a link's calls, so that one that was given up takes no effect after a later one."""

    def __init__(self) -> None:
        self._link = secrets.token_hex(8)
        self._numbers = itertools.count(1)
        self._awaited: set[int] = set()
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def begin(self) -> Iterator[tuple[str, int, list[int]]]:
        """Gives the link's id, the call's number, and those of all calls that are under way."""
        with self._lock:
            self._awaited.add(number := next(self._numbers))
            awaited = [*self._awaited]
        try:
            yield self._link, number, awaited
        finally:
            self._awaited.remove(number)


class LedgerLink:
    def __init__(self, context: Any, controller: Any, sender: str) -> None:
        self._main = self._side = ZMQSocketPool(
            context, sender, "request_handle_socket", timeout=_TIMEOUT
        )
        if SIDE_SOCKET in controller.ports:  # Unless they were fetched before `attach`.
            self._side = ZMQSocketPool(context, sender, SIDE_SOCKET, timeout=_TIMEOUT)
        self._controller = controller
        self._sender = sender
        self._settled: list[str] = []
        self._calls = _Calls()

    def close(self) -> None:
        self._main.close()
        self._side.close()

    def settle(self, ids: list[str]) -> None:
        """The rows of these puts or removals are gone. The next call says so."""
        self._settled += ids

    async def finish(self, method: str, *arguments: Any) -> Any:
        """A call that has ended before its cancellation shows."""
        call = asyncio.create_task(self.call(method, *arguments))
        try:
            return await asyncio.shield(call)
        except asyncio.CancelledError:
            while not call.done():
                with contextlib.suppress(Exception, asyncio.CancelledError):
                    await asyncio.shield(call)
            raise

    async def call(self, method: str, *arguments: Any) -> Any:
        settled, self._settled = self._settled, []
        body = {"call": method, "arguments": arguments, "settled": settled}
        sockets = self._side if method in SIDE_CALLS else self._main
        try:
            async with sockets.alease(self._controller) as socket:
                with self._calls.begin() as order:
                    request = ZMQMessage.create(REQUEST, self._sender, body | {"order": order})
                    await socket.send_multipart(request.serialize())
                    answer = ZMQMessage.deserialize(await socket.recv_multipart(copy=False))
        except zmq.Again:
            raise Unavailable(f"the controller has not answered in {_TIMEOUT} s") from None
        if answer.request_type != ANSWER:
            raise Refused(f"the controller refused Leasehold's {method}: {answer.body['message']}")
        if refusal := answer.body.get("refusal"):
            raise REFUSALS[refusal[0]](refusal[1])
        return answer.body["result"]
