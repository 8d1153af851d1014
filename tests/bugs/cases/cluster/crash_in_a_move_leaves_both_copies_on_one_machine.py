"""A crash during a drain or a rebalance leaves both copies on one machine, though other machines
are up and have room.

Three machines run two nodes each. Two copies, segments. A1 (on X) is drained, with a
--repair-rate low enough for that to last. The process of B1, on another machine, is killed. Keys
are put and acknowledged. Machine X is lost and comes back empty. B1 starts again.
--control: no drain.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(6, 64, repair_rate="1MiB", hosts="XXYYZZ", **rig.FEW_THREADS)
a1, a2, b1 = cluster.nodes[:3]
c = cluster.client()
old = [f"old{i}" for i in range(12000)]
c.put_many({k: k.encode().ljust(1500) for k in old}, keep=True)
if not rig.CONTROL:
    c.admin({"op": "drain", "node": a1.address})
    end = time.time() + 25
    while (
        time.time() < end
    ):  # Any node on another machine will do, if a copy that it shares is moving from A1 to A2.
        moving = [
            n
            for chain in cluster.chains()
            if a1 in chain and a2 in chain
            for n in chain
            if n.host != "X"
        ]
        b1 = max(moving, key=moving.count, default=b1)
        if moving.count(b1) >= 15:
            break
        time.sleep(0.05)
b1.kill()
if not cluster.until(lambda v: all(b1 not in chain for chain in cluster.chains())):
    rig.setup_failed("no failover")
new = [f"new{i}" for i in range(4000)]
c.put_many({k: k.encode().ljust(10) for k in new}, keep=True)
time.sleep(3)
shared = sum(len({n.host for n in chain}) == 1 for chain in cluster.chains())
rig.say(
    f"{shared} partitions have every copy on one machine, with 5 nodes up on 3 machines;",
    cluster.brief(),
)
a1.lose(), a2.lose()
time.sleep(2)
a1.start(wait=False), a2.start(wait=False), b1.start(wait=False)
if not cluster.until(lambda v: sum(m["up"] for m in v["members"]) == 6):
    rig.setup_failed(f"the nodes did not return: {cluster.brief()}")
cluster.until(lambda v: v["partitions_unavailable"] == 0, 25)
rig.say("afterwards:", cluster.brief())
lost = sum(
    value is None for value in cluster.client(timeout=2).get_many(new, return_exceptions=True)
)  # Earlier keys may go too, by one_lost_machine_counts_as_two.py.
rig.verdict(
    lost > 0 or shared > 0,
    f"one machine lost: "
    f"{lost} of {len(new)} keep=True keys that were acknowledged after the crash miss "
    f"({shared} partitions were on one machine)",
)
