"""`puts_refused` rises though no put is refused.

A node is full of kept objects. A small put with a `wait` is stored once one of them is removed, but
its first attempt has counted as a refused put. --control removes the object before the put.
"""

import threading

from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(8, **rig.LEAN)
client = node.client()
client.put("old", bytes(7 * MiB), keep=True)


def make_room():
    rig.until(lambda: node.stats()["room_waiters"], 20)
    client.remove("old")


if rig.CONTROL:
    client.remove("old")
else:
    threading.Thread(target=make_room).start()
client.put("new", bytes(2 * MiB), wait=30)
counted = node.stats()["puts_refused"]
rig.verdict(counted > 0, f"every put was stored, and puts_refused is {counted}")
