"""Watches the nodes while a function under `aio.call` holds many reads that have yet to count.

They may fill a node, and so keep out the very key that the function waits for. So they count
early if it gets nothing while a node has no room for a put.
"""

import contextlib
import threading
import time
import weakref
from typing import Any

from leasehold._errors import Error
from leasehold._native import Client, _CallScope

_FIRST_PAUSE = 0.1
_LONGEST_PAUSE = 1.0

_Stats = dict[str, Any]


def start(scope: _CallScope, client: Client) -> None:
    watcher = threading.Thread(
        target=_watch, args=(scope, weakref.ref(client)), name="leasehold", daemon=True
    )
    try:
        watcher.start()
    except RuntimeError:  # The function's next call tries again.
        scope.end_watch()


def _watch(scope: _CallScope, client: "weakref.ref[Client]") -> None:
    """It asks the nodes only while the function is getting nothing."""
    seen, pause = None, _FIRST_PAUSE
    before: dict[str, _Stats] = {}
    while (progress := scope.progress()) is not None:
        if progress != seen:
            seen, pause, before = progress, _FIRST_PAUSE, {}
        elif not (nodes := _stats(client())):
            return scope.end_watch()
        elif any(_turns_puts_away(node, before.get(at, node)) for at, node in nodes.items()):
            scope.stop_sparing()
        else:
            pause, before = min(2 * pause, _LONGEST_PAUSE), nodes
        time.sleep(pause)
    return None


def _stats(client: Client | None) -> dict[str, _Stats]:
    with contextlib.suppress(Error):
        return {n["incarnation"]: n for n in client.stats() if n["up"]} if client else {}
    return {}


def _turns_puts_away(node: _Stats, before: _Stats) -> bool:
    return bool(node["room_waiters"] or node["puts_refused"] > before["puts_refused"])
