"""Serves a ledger from inside TransferQueue's controller, one call at a time.

The controller's thread sleeps for seconds while a `get_meta` waits for samples. So calls that
change nothing of the controller's own have a socket and a thread to themselves.
"""

import functools
import threading
from collections.abc import Callable
from typing import Any

import zmq
from transfer_queue.utils.zmq_utils import (
    ZMQMessage,
    ZMQRequestType,
    create_zmq_socket,
    format_zmq_address,
)

from leasehold._ledger import REQUEST, Ledger

SIDE_SOCKET = "leasehold_socket"
SIDE_CALLS = ("look_up", "begin", "replaced", "take_turn", "leftovers")


def attach(controller: Any) -> Any:
    """Runs in the controller's actor, before it has any client. Gives its addresses."""
    if SIDE_SOCKET not in controller.zmq_server_info.ports:
        service = _Service(controller)
        controller._handle_request = functools.partial(service.handle, controller._handle_request)
        generate = controller.generate_batch_meta
        controller.generate_batch_meta = functools.partial(service.stamp, generate)
        controller.zmq_server_info.ports[SIDE_SOCKET] = service.listen()
    return controller.zmq_server_info


class _Service:
    def __init__(self, controller: Any) -> None:
        self._controller = controller
        self._ledger = Ledger(controller)
        self._lock = threading.RLock()  # A call of the ledger may have the controller make a meta.

    def handle(self, handle_other: Callable[..., Any], request: Any, *rest: Any) -> Any:
        if request.request_type == REQUEST:
            return self._answer(request)
        answer = handle_other(request, *rest)
        if request.request_type == ZMQRequestType.KV_LIST:
            with self._lock:
                self._ledger.hide_unwritten(answer.body["partition_info"])
        return answer

    def stamp(self, generate: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        with self._lock:
            return self._ledger.stamp(generate(*arguments, **options))

    def listen(self) -> int:
        ip = self._controller.zmq_server_info.ip
        socket = create_zmq_socket(self._controller.zmq_context, zmq.ROUTER, ip)
        port: int = socket.bind_to_random_port(format_zmq_address(ip, 0).removesuffix(":0"))
        threading.Thread(target=self._serve, args=(socket,), name="leasehold", daemon=True).start()
        return port

    def _serve(self, socket: Any) -> None:
        while True:
            caller, *frames = socket.recv_multipart(copy=False)
            try:
                answer = self._answer(ZMQMessage.deserialize(frames)).serialize()
            except Exception as error:
                answer = self._controller._make_error_response(None, repr(error)).serialize()
            socket.send_multipart([caller, *answer])

    def _answer(self, request: Any) -> Any:
        with self._lock:
            return self._ledger.handle(request)
