"""One pair of six nodes lists its keys and cannot remove them. Looks for keys of the others that
are still there 2 s into a `remove_prefix`. In the control nothing is cut.
"""

# marks: open, racing

import contextlib
import threading

import leasehold
from tests.bugs import rig

from ..cluster._machines import Machines, cut

cluster = Machines(6, 32, suspect_after="1m", **rig.LEAN)
c, keys = cluster.client(timeout=6), [f"step/{i}" for i in range(5000)]
rig.keep_all(c, keys, 100)
head, tail = cluster.chains()[0]
with_lease = zip(keys, c.lease_many(keys), strict=True)
sound = [key for key, lease in with_lease if lease.node not in (head.address, tail.address)]
if any({head, tail} & {*chain} and {head, tail} != {*chain} for chain in cluster.chains()[:64]):
    rig.missed_moment("the two are no pair")
if not rig.CONTROL:
    cut(head, outgoing=f"ip daddr {tail.ip} drop;")


def remove():
    with contextlib.suppress(leasehold.Unavailable):
        c.remove_prefix("step/")


remover = threading.Thread(target=remove)
remover.start()
remover.join(2)
left = sum(each is True for each in cluster.client().contains_many(sound, return_exceptions=True))
remover.join()
rig.verdict(left > 0, f"{left} of {len(sound)} keys of sound nodes remain after 2 s")
