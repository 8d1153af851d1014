"""One bit of a reads=1 value flips on its head while a reader has a view of it. The reader sums
wrong bytes, and its `with` ends well, which says that they were right throughout. The read counts,
so the intact copy is freed too. In the control the bit flips before the view is made.
"""

# marks: open

import mmap

import leasehold
from tests.bugs import rig

KEY, VALUE = "rollout{a}", rig.value("rollout", 8000)


def flip_a_bit():
    head = cluster.locator()(KEY)[0]
    with open(head.segment, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[memory.find(VALUE)] ^= 1


cluster = rig.Cluster(2, 16, **rig.FEW_THREADS)
cluster.c.put(KEY, VALUE, reads=1)
if rig.CONTROL:
    flip_a_bit()
try:
    with cluster.c.lease(KEY) as lease, lease.view() as view:
        if not rig.CONTROL:
            flip_a_bit()
        total = sum(memoryview(view))
except leasehold.LeaseInvalid as error:
    rig.verdict(cluster.c.get(KEY) != VALUE, repr(error))
rig.verdict(total != sum(VALUE), f"the `with` ended well, with a sum of {total} for {sum(VALUE)}")
