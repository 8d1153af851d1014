"""A batch has read a reads=1 object, and waits for another key. Its node restarts, and it takes a
place there, which then expires in a cut. Looks for a second reader having the object once the cut
is over. --control has no cut.
"""

import threading
import time
from concurrent import futures

import leasehold
from tests.bugs import rig

TTL = 4
node = rig.Node(16, lease_ttl=f"{TTL}s", **rig.LEAN)
node.client().put("rollout", b"PAYLOAD", reads=1)
proxy, has_read, asked = rig.Proxy(node.address), threading.Event(), threading.Event()


def look_for_a_place(data):
    if b"rollout" in data and b"\xff" * 4 in data:
        asked.set()


def await_a_place(seconds):
    asked.clear()
    proxy.on_request = look_for_a_place
    asked.wait(seconds)
    time.sleep(1)


proxy.on_reply = lambda data: has_read.set() if b"PAYLOAD" in data else True
first = leasehold.Client(proxy.address, transport="tcp", timeout=30)
batch = futures.ThreadPoolExecutor().submit(first.get_many, ["rollout", "last"], wait=90)
rig.until(lambda: has_read.is_set() and node.stats()["key_waiters"], 30, "the batch's wait")
proxy.on_request = lambda _: False
node.stop()
node.start()
await_a_place(30)
if not rig.CONTROL:
    proxy.on_request = lambda _: False
    time.sleep(TTL + 1)
    await_a_place(10)
got = rig.tally(node.client(timeout=2), {"rollout": b"PAYLOAD"})
node.client().put("last", b"1")
values = batch.result()
rig.allow_only(got, "right", "Unavailable")
rig.verdict(got["right"] and values[0], f"the batch got {values}, and another {dict(got)}")
