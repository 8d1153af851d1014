"""remove_prefix beside a silent node takes many times its `timeout` to give up.

One of three nodes is cut from the client, and so stays in the map. The others answer.
--control calls remove_many on the same keys instead.
"""

# marks: cores=2

import os
import threading
import time

import leasehold as lh
from tests.bugs import rig

TIMEOUT, LIMIT = 2, 8

rig.needs_root()
cluster = rig.Cluster(3, 64, **rig.LEAN)
keys = [f"job/{i}" for i in range(1000)]
rig.keep_all(cluster.c, keys, 100)
os.setgid(4242)  # So that nft can tell this process's sockets from the nodes'.
client = cluster.client(transport="tcp", timeout=TIMEOUT)
client.contains_many(keys)
rig.nft(
    "table inet cut { chain out { type filter hook output priority 0; "
    f"meta skgid 4242 tcp dport {cluster.nodes[1].port} drop; }}; }}"
)
overdue = f"with a timeout of {TIMEOUT} s, the call still runs after {LIMIT} s"
threading.Timer(LIMIT, rig.verdict, (True, overdue)).start()
began = time.monotonic()
try:
    client.remove_many(keys) if rig.CONTROL else client.remove_prefix("job/")
except lh.Unavailable as error:
    rig.say(error)
rig.verdict(False, f"the call ended after {time.monotonic() - began:.1f} s")
