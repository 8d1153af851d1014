"""Of three members one is drained. The network splits: the editor keeps etcd, and the other two
keep each other. Those two vouch for their old map, and go on serving. The editor does not count the
drained one against itself, so it starts fresh copies of the other's single partitions. A key with
one copy then has two heads: a put is confirmed on one side, and the old value is read on the other.
--control: no member is drained.
"""

import time

import leasehold
from tests.bugs import rig

from ..cluster._machines import Machines, cut
from . import _held

cluster = Machines(3, 32, **rig.LEAN)
order = cluster.members()
address = next(s["address"] for s in cluster.stats() if s["cluster"]["editor"])
place = next(p for p, i in enumerate(order) if cluster.nodes[i].address == address)
editor, drained, holder = (cluster.nodes[order[(place + step) % 3]] for step in range(3))
if not rig.CONTROL:
    cluster.cli("drain", drained.address).check_returncode()
values = _held.put_on(cluster, cluster.nodes.index(holder), 20)
cluster.settle()

for node in drained, holder:
    cut(
        node,
        f"ip saddr {editor.ip} drop; tcp sport 2379 drop",
        f"ip daddr {editor.ip} drop; tcp dport 2379 drop",
    )
time.sleep(12)

writer = editor.client(transport="tcp", timeout=2)
results = writer.put_many(dict.fromkeys(values, b"new"), keep=True, return_exceptions=True)
confirmed = [
    key for key, each in zip(values, results, strict=False) if not isinstance(each, leasehold.Error)
]
time.sleep(1)
reader = holder.client(transport="tcp", timeout=2)
stale = _held.fates(reader, {key: values[key] for key in confirmed}).get("whole", 0)
rig.verdict(stale > 0, f"{len(confirmed)} overwrites were confirmed; {stale} then read as before")
