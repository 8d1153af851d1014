"""While millions of ttl objects expire together, no abandoned lease ends.

Up to 5 million one-byte objects get a ttl that ends at the same moment. Just before it a reader
leases a 300 MiB value and crashes. With --lease-ttl 2s its memory must be evictable within 3 s.
--control gives the small objects a ttl that ends ten minutes later.
"""

import multiprocessing
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(512, lease_ttl="2s")
END = time.time() + 30


def filler(number):
    c = node.client()
    for start in range(number * 2000, 5_000_000, 3 * 2000):
        left = END - time.time()
        if left < 5:
            return
        c.put_many(
            {f"k{i}": b"x" for i in range(start, start + 2000)},
            ttl=left + 600 * rig.CONTROL,
            keep=True,
        )


fillers = [multiprocessing.Process(target=filler, args=(i,)) for i in range(3)]
[p.start() for p in fillers]
[p.join() for p in fillers]
c = node.client(timeout=60)
objects = c.stats()[0]["objects"]
c.put("v", bytes(300 * MiB))
if objects < 1_500_000 or END - time.time() < 2.4:
    rig.setup_failed("the machine is too slow")
time.sleep(END - time.time() - 2.3)
c.lease("v").abandon()
granted = time.time()
while c.stats()[0]["leased_bytes"] > 0:
    time.sleep(0.05)
took = time.time() - granted
rig.verdict(
    took >= 3.3,
    f"beside {objects} objects with a ttl, the abandoned lease ended after {took:.1f} s; "
    f"TTL + skew is 3 s",
)
