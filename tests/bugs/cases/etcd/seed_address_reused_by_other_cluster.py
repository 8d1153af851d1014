"""A client is given all three addresses of cluster A. A's first node goes, and a node of cluster B
gets its address, as with pod addresses or ports on a shared host. A is whole on its other two
nodes. But a new client, or a forked worker of a running one, silently uses B: A's kept keys are
misses, and its puts never reach A.
--control: B's node gets another address.
"""

import os

import leasehold as lh
from tests.bugs import rig

etcd = rig.Etcd()
a = rig.Cluster(3, 64, name="a", etcd=etcd)
b = rig.Cluster(2, 64, name="b", etcd=etcd)
expected = {f"k{i}": rig.value(f"k{i}") for i in range(1000)}
trainer = a.client()
trainer.put_many(expected, keep=True)
if a.cli("drain", a.nodes[0].address).returncode != 0:
    rig.setup_failed("the drain failed")
a.nodes[0].stop()
b.add(listen=rig.free_address() if rig.CONTROL else a.nodes[0].address)
rig.say("the running client:", rig.tally(trainer, expected))

reader, writer = os.pipe()
if (child := os.fork()) == 0:  # As a DataLoader's worker.
    counts = rig.tally(trainer, expected)
    try:
        trainer.put("from the worker", b"x", keep=True)
        acknowledged = 1
    except lh.Error:
        acknowledged = 0
    os.write(writer, f"{counts.get('missing', 0)} {acknowledged}".encode())
    os._exit(0)
os.waitpid(child, 0)
missing, acknowledged = map(int, os.read(reader, 100).split())
lost = acknowledged and not trainer.contains("from the worker")
rig.say("a new client:", rig.tally(a.client(), expected))
rig.verdict(
    missing or lost,
    f"the forked worker missed {missing} of {len(expected)} kept keys; its acknowledged put "
    f"is {'not in' if lost else 'in'} its parent's cluster",
)
