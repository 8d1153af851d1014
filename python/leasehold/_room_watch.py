"""Watches the nodes while a function under `aio.call` holds many reads that have yet to count.

They may fill a node, and so keep out the very key that the function waits for. Only then do they
count early.
"""

import contextlib
import threading
import time
import weakref
from typing import Any

from leasehold._errors import Error
from leasehold._native import Client, _CallScope

_FIRST_PAUSE = 0.1
_LONGEST_PAUSE = 2.0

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
        elif any(_is_stuck(before[at], node) for at, node in nodes.items() if at in before):
            scope.stop_sparing()
        else:
            pause, before = min(2 * pause, _LONGEST_PAUSE), nodes
        time.sleep(pause)
    return None


def _stats(client: Client | None) -> dict[str, _Stats]:
    with contextlib.suppress(Error):
        return {n["incarnation"]: n for n in client.stats() if n["up"]} if client else {}
    return {}


def _is_stuck(before: _Stats, node: _Stats) -> bool:
    """Puts wait on any full node. But on this one none gets in, or readers hold most of it."""
    waiting = before["room_waiters"] and node["room_waiters"]
    turns_puts_away = waiting or node["puts_refused"] > before["puts_refused"]
    held = node["puts"] == before["puts"] or 2 * node["leased_bytes"] > node["memory_bytes"]
    return bool(turns_puts_away and held)
