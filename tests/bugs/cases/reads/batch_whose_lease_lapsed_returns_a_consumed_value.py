"""A batch has read a reads=1 object, and waits for another key. Its node restarts, and its lease
then expires in a cut. A second reader gets the object once the cut is over. Looks for the batch
returning it too. --control has no cut.
"""

import threading
import time
from concurrent import futures

import leasehold
from tests.bugs import rig

TTL = 4
node = rig.Node(16, lease_ttl=f"{TTL}s", **rig.LEAN)
node.client().put("rollout", b"PAYLOAD", reads=1)
proxy, has_read = rig.Proxy(node.address), threading.Event()
proxy.on_reply = lambda data: has_read.set() if b"PAYLOAD" in data else True
first = leasehold.Client(proxy.address, transport="tcp", timeout=30)
batch = futures.ThreadPoolExecutor().submit(first.get_many, ["rollout", "last"], wait=90)
rig.until(lambda: has_read.is_set() and node.stats()["key_waiters"], 30, "the batch's wait")
proxy.on_request = lambda _: False
node.stop()
node.start()
time.sleep(0 if rig.CONTROL else TTL + 1)
proxy.on_request = lambda _: True
rig.until(lambda: node.stats()["key_waiters"], 30, "the batch's return")
got = rig.tally(node.client(timeout=2), {"rollout": b"PAYLOAD"})
node.client().put("last", b"1", reads=1)
values = batch.result()
rig.verdict(not got["right"] or values[0], f"the batch got {values}, and another {dict(got)}")
