"""A reads=2 value has had one reader, and two more have copied it. The nodes are killed with those
counts unread, and the value's ttl ends before they are back. Looks for both gets returning it.
--control kills nothing.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

TTL = 3
cluster = rig.Cluster(2, 32, **rig.LEAN)
clients = [cluster.client(timeout=60) for _ in range(3)]
clients[0].put("key", b"rollout", reads=2, ttl=TTL)
ends = time.monotonic() + TTL
got = [clients[0].get("key")]


def restart():
    for node in cluster.nodes:
        node.kill()
    time.sleep(max(0, ends - time.monotonic()) + 1)
    for node in cluster.nodes:
        node.start(wait=False)


def strike():
    if not rig.CONTROL:
        for node in cluster.nodes:
            node.pause()
        threading.Timer(0.3, restart).start()


both_have_copied = threading.Barrier(2, strike, timeout=20)


def decode(value):
    both_have_copied.wait()
    return value


with ThreadPoolExecutor() as pool:
    got += pool.map(
        lambda client: client.get_many(["key"], decode=decode, return_exceptions=True)[0],
        clients[1:],
    )
if both_have_copied.broken:
    rig.missed_moment("the value expired before both had copied it")
rig.verdict(got.count(b"rollout") > 2, f"the three readers got {got}")
