"""One of a pair is down, and its partner and one stand-in lose their machines. All return, and a
few partitions wait for `recover`. Until then no other partition moves, so a new node gets no share.
--control runs `recover` first.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(8, 16, **rig.LEAN)
rig.fill(cluster.c, (f"rollout/{i}" for i in range(8000)), b"tokens", keep=True)
head, tail = cluster.chains()[0]
tail.kill()
cluster.until(lambda view: view["partitions_repairing"])
time.sleep(1)
stand_in = cluster.chains()[0][1]
for node in head, stand_in:
    node.lose()
time.sleep(3)
for node in head, stand_in, tail:
    node.start(wait=False)
view = cluster.until(
    lambda view: (
        all(member["up"] for member in view["members"]) and view["partitions_to_recover"] and view
    )
)
if not view:
    rig.missed_moment("no partition waits for `recover`")
if rig.CONTROL:
    cluster.recover()

new = cluster.add()
got = rig.until(lambda: new.stats()["objects"] > 500, 30)
rig.verdict(
    not got,
    f"the new node holds {new.stats()['objects']} objects, "
    f"and {cluster.view()['partitions_to_recover']} of 4096 partitions wait for `recover`",
)
