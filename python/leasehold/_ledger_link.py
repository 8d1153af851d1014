"""Calls the ledger of a TransferQueue job, which is in its controller."""

from typing import Any

from transfer_queue.metadata import BatchMeta
from transfer_queue.utils.zmq_utils import ZMQMessage, ZMQSocketPool

from leasehold._ledger import ANSWER, REFUSALS, REQUEST, STAMP, Named
from leasehold._ledger_service import SIDE_CALLS, SIDE_SOCKET


class Refused(RuntimeError):
    """The controller has answered with an error, as TransferQueue's own client reports it."""


def samples_of(meta: BatchMeta) -> list[Named]:
    stamps = [own.get(STAMP) for own in meta._custom_backend_meta]
    return [*zip(meta.global_indexes, meta.partition_ids, stamps, strict=True)]


class LedgerLink:
    def __init__(self, context: Any, controller: Any, sender: str) -> None:
        self._main = self._side = ZMQSocketPool(context, sender, "request_handle_socket")
        if SIDE_SOCKET in controller.ports:  # Unless they were fetched before `attach`.
            self._side = ZMQSocketPool(context, sender, SIDE_SOCKET)
        self._controller = controller
        self._sender = sender
        self._settled: list[str] = []

    def close(self) -> None:
        self._main.close()
        self._side.close()

    def settle(self, ids: list[str]) -> None:
        """The rows of these puts or removals are gone. The next call says so."""
        self._settled += ids

    async def call(self, method: str, *arguments: Any) -> Any:
        settled, self._settled = self._settled, []
        body = {"call": method, "arguments": arguments, "settled": settled}
        sockets = self._side if method in SIDE_CALLS else self._main
        async with sockets.alease(self._controller) as socket:
            await socket.send_multipart(ZMQMessage.create(REQUEST, self._sender, body).serialize())
            answer = ZMQMessage.deserialize(await socket.recv_multipart(copy=False))
        if answer.request_type != ANSWER:
            raise Refused(f"the controller refused Leasehold's {method}: {answer.body['message']}")
        if refusal := answer.body.get("refusal"):
            raise REFUSALS[refusal[0]](refusal[1])
        return answer.body["result"]
