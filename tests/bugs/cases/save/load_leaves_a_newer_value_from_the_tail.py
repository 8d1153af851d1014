"""Plain keys are saved, and overwritten. Other puts then evict them, on one copy sooner than on the
other, since the nodes differ in size. Looks for a load that succeeds, and leaves values that are
not the save's. --control has nodes of one size.
"""

import leasehold
from tests.bugs import rig

sizes = ["32MiB", "32MiB" if rig.CONTROL else "128MiB"]
cluster = rig.Cluster(2, 32, each=lambda i: {"memory": sizes[i]}, **rig.FEW_THREADS)
c, folder = cluster.c, rig.folder()
keys = [f"job/{cluster.tags()(0, 1)}/{n}" for n in range(20)]
saved = dict.fromkeys(keys, b"saved" * 1000)
c.put_many(saved)
c.save("job/", folder)
c.put_many(dict.fromkeys(keys, b"later" * 1000))
for n in range(400):
    c.put(f"other/{n}", bytes(256 * rig.KiB), wait=2)
try:
    loaded = c.load(folder)
except leasehold.InvalidArgument as error:
    rig.verdict(False, f"refused: {error}")
after = [dict(rig.tally(cluster.client_on(i), saved)) for i in (1, 0)]
rig.verdict(any({*each} != {"right"} for each in after), f"on each host {after}, after {loaded}")
