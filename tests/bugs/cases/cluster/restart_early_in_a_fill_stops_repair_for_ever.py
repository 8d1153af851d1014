"""A node that restarts early in the fill of a large partition is never filled, and never says
`ready`.

Two nodes, two copies, segments. A {tag} group has 400,000 objects. One machine is replaced, and
the new node is restarted when it has about 19,000 of them. (--repair-rate is low only so that
the moment is easy to hit.) The fill must go on.
--control: it is restarted when it has about 8,000.
"""

import time

import leasehold as lh
from tests.bugs import rig

N, AT = 400_000, 8_000 if rig.CONTROL else 18_500
cluster = rig.Cluster(2, 64, max_objects="16000000", repair_rate="12MiB", **rig.FEW_THREADS)
c = cluster.client()
for i in range(0, N, 20_000):
    c.put_many({f"g/{{tag}}/{j}": b"12345678" for j in range(i, i + 20_000)}, keep=True)
old, new = cluster.nodes


def figure(node, name):
    try:
        return next((s[name] for s in cluster.stats() if s["address"] == node.address), 0)
    except lh.Error:
        return 0


new.lose()
new.start(wait=False)
end = time.time() + 40
while (had := figure(new, "objects")) < AT:
    time.sleep(0.02)
    if time.time() > end:
        rig.setup_failed("the fill did not begin")
new.stop()
new.start(wait=False)
if not cluster.until(
    lambda v: all(m["up"] for m in v["members"]) and figure(new, "recovered_objects") > 0
):
    rig.setup_failed("the node did not return")
had = figure(new, "recovered_objects")
if not rig.CONTROL and had > 24_000:
    rig.missed_moment(f"the restart came too late, at {had} objects")
end = time.time() + 20
while (has := figure(new, "objects")) < had + 5000 and time.time() < end:
    time.sleep(0.5)
rig.say(cluster.brief())
rig.verdict(
    has < had + 5000,
    f"the node came back with {had} of {N} objects and has {has} up to 20 s later; "
    f"its peer has counted {figure(old, 'protocol_errors')} protocol errors",
)
