"""One connection that is accepted and never greeted keeps a busy AsyncClient from its node.

A proxy stands before a healthy node. It drops the open connections, and leaves the next ones,
for 0.3 s, open and silent, as a machine does that is reset just then. Every later connection
works. A blocking client gives up a silent dial after 8 s. An asyncio client whose calls overlap
never does.
--control drops the connections, and leaves none silent.
"""

import asyncio
import contextlib
import socket
import threading
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

WATCHED = 30
node = rig.Node(32, socket_dir="none", **rig.FEW_THREADS)
pairs, silent, silent_until = [], [], 0


class Proxy(rig.Proxy):
    def carry(self, near):
        if time.monotonic() < silent_until:
            silent.append(near)
        else:
            pairs.append(near)
            super().carry(near)


address = Proxy(node.address).address
lh.Client(node.address).put("key", b"value", keep=True)
failed, first_ok, broke_at = {"asyncio": 0, "blocking": 0}, {}, float("inf")


def answered(kind, asked):
    if asked > broke_at + 0.3:
        first_ok.setdefault(kind, time.monotonic() - broke_at)


def blocking(client):
    while True:
        try:
            client.get("key")
            answered("blocking", time.monotonic())
        except lh.Unavailable:
            failed["blocking"] += 1
        time.sleep(0.02)


async def get(client):
    try:
        await client.get("key")
        answered("asyncio", time.monotonic())
    except lh.Unavailable:
        failed["asyncio"] += 1


async def serve(client, running):
    """A get for each request that comes in, 20 a second, as in a server."""
    while True:
        running.add(task := asyncio.create_task(get(client)))
        task.add_done_callback(running.discard)
        await asyncio.sleep(0.05)


async def main():
    global broke_at, silent_until
    threading.Thread(
        target=blocking, args=(lh.Client(address, transport="tcp"),), daemon=True
    ).start()
    client = aio.AsyncClient(address, transport="tcp")
    load = asyncio.create_task(serve(client, set()))
    await asyncio.sleep(2)
    broke_at = time.monotonic()
    silent_until = 0 if rig.CONTROL else broke_at + 0.3
    for near in list(pairs):
        with contextlib.suppress(OSError):
            near.shutdown(socket.SHUT_RDWR)
    while time.monotonic() < broke_at + WATCHED and len(first_ok) < 2:
        await asyncio.sleep(0.1)
    load.cancel()


asyncio.run(main())
said = {
    kind: f"after {first_ok[kind]:.1f} s" if kind in first_ok else f"not in {WATCHED} s"
    for kind in failed
}
rig.verdict(
    first_ok.get("asyncio", WATCHED) > 12,
    f"blocking client back {said['blocking']} ({failed['blocking']} calls failed); "
    f"asyncio client back {said['asyncio']} ({failed['asyncio']} calls failed)",
)
