"""Calls the ledger of a TransferQueue job, which is in its controller.

Calls that one event loop makes together, or while its sockets are busy, share a message.
"""

import asyncio
import contextlib
import functools
import itertools
import os
import secrets
import threading
from typing import Any, NamedTuple

import zmq
from transfer_queue.metadata import BatchMeta
from transfer_queue.utils import serial_utils
from transfer_queue.utils.zmq_utils import ZMQMessage, ZMQSocketPool

from leasehold._errors import Unavailable
from leasehold._ledger import ANSWER, REFUSALS, REQUEST, STAMP, Named, Refused
from leasehold._ledger_service import SIDE_CALLS, SIDE_SOCKET

# In seconds, as TransferQueue 0.2 has it for its own calls. Earlier versions have none.
_TIMEOUT = int(os.environ.get("TQ_CONTROLLER_SEND_RECV_TIMEOUT", "200"))
_MOST_IN_A_MESSAGE = 64  # The controller then works on one while the caller makes the next.


def samples_of(meta: BatchMeta) -> list[Named]:
    stamps = [own.get(STAMP) for own in meta._custom_backend_meta]
    return [*zip(meta.global_indexes, meta.partition_ids, stamps, strict=True)]


class _Call(NamedTuple):
    method: str
    arguments: tuple[Any, ...]
    answer: asyncio.Future[Any]


class _Message(NamedTuple):
    calls: list[_Call]
    sender: asyncio.Task[None]


_Lane = tuple[asyncio.AbstractEventLoop, Any]  # With a pool of sockets.


class _Order:
    """Numbers a link's calls, so that one that was given up takes no effect after a later one."""

    def __init__(self) -> None:
        self._link = secrets.token_hex(8)
        self._numbers = itertools.count(1)
        self._sent: dict[int, asyncio.Future[Any]] = {}
        self._lock = threading.Lock()

    def number(self, calls: list[_Call]) -> dict[str, Any]:
        """With the link's id, its last number, and those of all calls that are still awaited."""
        with self._lock:
            new = {next(self._numbers): call for call in calls}
            self._sent = {n: answer for n, answer in self._sent.items() if not answer.done()}
            self._sent |= {number: call.answer for number, call in new.items()}
            order = self._link, max(new), [*self._sent]
        return {"order": order, "calls": [(n, c.method, c.arguments) for n, c in new.items()]}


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
        self._order = _Order()
        self._unsent: dict[_Lane, _Message] = {}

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
        loop = asyncio.get_running_loop()
        lane = loop, self._side if method in SIDE_CALLS else self._main
        message = self._unsent.get(lane)
        if message is None or len(message.calls) == _MOST_IN_A_MESSAGE:
            calls: list[_Call] = []
            message = _Message(calls, loop.create_task(self._send(lane, calls)))
            message.sender.add_done_callback(functools.partial(self._end, lane, calls))
            self._unsent[lane] = message
        message.calls.append(call := _Call(method, arguments, loop.create_future()))
        try:
            refusal, result = await call.answer
        except asyncio.CancelledError:
            if all(each.answer.cancelled() for each in message.calls):
                self._seal(lane, message.calls)
                message.sender.cancel()
            raise
        if refusal:
            raise REFUSALS[refusal](result)
        return result

    def _seal(self, lane: _Lane, calls: list[_Call]) -> None:
        """No more calls join these."""
        if (message := self._unsent.get(lane)) and message.calls is calls:
            del self._unsent[lane]

    async def _send(self, lane: _Lane, calls: list[_Call]) -> None:
        await asyncio.sleep(0)  # An eager task begins before its message has a call.
        try:
            async with lane[1].alease(self._controller) as socket:
                self._seal(lane, calls)
                await self._exchange(socket, calls)
        except zmq.Again:
            raise Unavailable(f"the controller has not answered in {_TIMEOUT} s") from None

    async def _exchange(self, socket: Any, calls: list[_Call]) -> None:
        if not (calls := [call for call in calls if not call.answer.done()]):
            return
        settled, self._settled = self._settled, []
        body = self._order.number(calls) | {"settled": settled}
        try:
            frames = ZMQMessage.create(REQUEST, self._sender, body).serialize()
        except Exception as error:
            return await self._blame(socket, calls, error)
        if len(calls) > 1 and frames[0] is serial_utils._PICKLE_FALLBACK_SENTINEL:
            return await self._one_by_one(socket, calls)  # A pickle would keep others' tuples.
        await socket.send_multipart(frames)
        reply = ZMQMessage.deserialize(await socket.recv_multipart(copy=False))
        if reply.request_type != ANSWER:
            why = f"the controller refused Leasehold's {calls[0].method}: {reply.body['message']}"
            if reply.receiver_id is not None:  # It was decoded, so some calls may have been made.
                raise Refused(why)
            return await self._blame(socket, calls, Refused(why))
        for call, answer in zip(calls, reply.body["answers"], strict=True):
            if not call.answer.done():
                call.answer.set_result(answer)

    async def _blame(self, socket: Any, calls: list[_Call], error: Exception) -> None:
        """A tag that cannot be encoded or decoded has stopped them all. It fails only its own."""
        if len(calls) > 1:
            await self._one_by_one(socket, calls)
        elif not calls[0].answer.done():
            calls[0].answer.set_exception(error)

    async def _one_by_one(self, socket: Any, calls: list[_Call]) -> None:
        for call in calls:
            await self._exchange(socket, [call])

    def _end(self, lane: _Lane, calls: list[_Call], sender: asyncio.Task[None]) -> None:
        self._seal(lane, calls)
        error = None if sender.cancelled() else sender.exception()
        for answer in (call.answer for call in calls if not call.answer.done()):
            if error is None:
                answer.cancel()
            else:
                answer.set_exception(error)
