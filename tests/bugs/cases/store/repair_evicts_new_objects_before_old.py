"""Objects go in order of last use. Repair files each value that it sends, on sender and receiver,
as if it had just been put. An old generation is put, then a new one. A node is replaced, and
more is put. --control: no node is replaced.
"""

import time

from tests.bugs import rig
from tests.bugs.rig import MiB

SIZE, N, MIB = 16384, 4, 96
cluster = rig.Cluster(N, MIB, rejoin_wait="1s", **rig.FEW_THREADS)
cl, value = cluster.client(), bytes(SIZE)
room = N * MIB * MiB // 2 // SIZE


def put(name, share):
    keys = [f"{name}/{i}" for i in range(int(room * share))]
    for i in range(0, len(keys), 200):
        cl.put_many(dict.fromkeys(keys[i : i + 200], value))
    return keys


old = put("old", 0.45)
time.sleep(3)
new = put("new", 0.45)
time.sleep(1)
if not rig.CONTROL:
    n = cluster.nodes[0]
    n.lose()
    n.start(wait=False)
    if not n.is_ready() or not cluster.settles():
        rig.setup_failed("no repair")


def left(keys):
    return sum(cl.contains_many(keys))


rig.say("before the later puts: old", left(old), "new", left(new), "of", len(old), cluster.brief())
put("later", 0.52)
o, n = left(old), left(new)
rig.verdict(
    len(new) - n > len(new) // 50 and o > len(old) // 50,
    f"of {len(old)} each: {len(new) - n} new objects are gone, while {o} old ones stay",
)
