"""Every member is down, and etcd has lost its data. `init` is run beside two new nodes, which then
say that the kept keys are missing. --control: a member is running, so `init` is refused.
"""

# marks: open

from tests.bugs import rig

k = rig.Cluster(2, 16, **rig.LEAN)
stored = rig.keep_all(k.c, [f"k{i}" for i in range(100)], 100)
for node in k.nodes[rig.CONTROL :]:
    node.kill()
k.etcd.empty()
if rig.CONTROL:
    rig.until(lambda: k.etcd.ctl("get", "--prefix", "/leasehold/").stdout, 40, "its vote")
added = [k.add(wait=False) for _ in range(2)]
if rig.init(etcd=k.etcd.url).wait(60) != 0:
    rig.verdict(False, "init was refused")
counts = rig.tally(added[0].await_ready().client(), stored)
rig.verdict(counts["missing"], f"kept keys: {dict(counts)}")
