"""Of two nodes, A crashes, and C takes its place. Keys are overwritten and added, on B and C. Then
all processes crash, and one machine is lost: B's, which had etcd too. A is started on its segment
some seconds before C. It puts its old map back alone, and serves old values. When C comes, A's map
wins by its epoch, and C's whole copy is erased, with no loss counted. --control: C starts first.
"""

import time

from tests.bugs import rig

k = rig.Cluster(2, 32, **rig.LEAN)
keys = [f"k{i}" for i in range(500)]
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
a, b = k.nodes
a.kill()
rig.until(lambda: k.cli("forget", a.address).returncode == 0, 20, "forget")
c = k.add(wait=False)
k.settle(90)
expected = dict.fromkeys(keys + [f"n{i}" for i in range(500)], b"new")
k.client().put_many(expected, keep=True)
c.kill()
b.lose()
k.etcd.empty()
first, second = (c, a) if rig.CONTROL else (a, c)
first.start(wait=False)
time.sleep(9)
alone = rig.tally(first.client(timeout=2), expected)
second.start(wait=False)
time.sleep(3)
c.client().admin({"op": "forget", "node": b.address})  # It was half of what C knows.
b.start(wait=False)
k.settles(45)
after = rig.tally(k.client(timeout=2), expected)
rig.verdict(
    alone["wrong"] or alone["missing"] or after["right"] < len(expected),
    f"the first alone: {dict(alone)}; with all back: {dict(after)}; {k.brief()}",
)
