"""A node that was paused serves `ttl` objects for as much longer as it was paused.

Three nodes, two copies. One is stopped with SIGSTOP, keys are put with ttl=14 (the puts return
after the failover), and the node goes on 9 s later. 3 s after the last moment at which the ttl
can end (the skew bound is 1 s), every key must miss.
--control: the node is paused just after the puts, for as long.
"""

import time

from tests.bugs import rig

TTL, PAUSE = 14, 9
cluster = rig.Cluster(3, 64, **rig.FEW_THREADS)
c = cluster.client()
c.put_many({f"warm{i}": b"" for i in range(300)})
for node in (
    cluster.nodes[2:] if rig.CONTROL else cluster.nodes
):  # On waking, a node may see the new map first. So up to three tries.
    keys = [f"{node.host}/{i}" for i in range(300)]
    if not rig.CONTROL:
        node.pause()
    c.put_many(dict.fromkeys(keys, b"value"), ttl=TTL)
    returned = time.time()
    node.pause()
    time.sleep(PAUSE)
    node.resume()
    time.sleep(max(0, returned + TTL + 3 - time.time()))
    late = sum(value is not None for value in c.get_many(keys))
    rig.say("paused", node.host, late, "late;", cluster.brief())
    if late:
        break
last = time.time()
while any(c.contains_many(keys)) and time.time() < returned + 40:
    last = time.time()
    time.sleep(0.2)
rig.verdict(
    late > 0,
    f"{late} of {len(keys)} objects were read 3 s after their ttl had ended"
    + (f"; the last went {last - returned - TTL:.1f} s late" if late else ""),
)
