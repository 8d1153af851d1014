"""No member of a cluster can reach the address that it advertises, as behind a NAT. Looks for a
`remove_job` that never ends. In the control they can.
"""

import contextlib

import leasehold
from tests.bugs import rig

rig.needs_root()
listens = [rig.free_address() for _ in range(2)]
fronts = [rig.Proxy(each).address for each in listens]
cluster = rig.Cluster(
    2,
    16,
    each=lambda i: {"listen": listens[i], "advertise": fronts[i], "group": 4000 + i},
    suspect_after="2s",
    **rig.LEAN,
)
if not rig.CONTROL:
    rules = (
        f"meta skgid {4000 + i} tcp dport {at.split(':')[1]} drop;" for i, at in enumerate(fronts)
    )
    rig.nft(
        f"table inet n {{ chain o {{ type filter hook output priority 0; {' '.join(rules)} }}; }}"
    )
c = cluster.c
c.create_job("job/", limit=rig.MiB)
values = rig.keep_all(c, [f"job/{n}" for n in range(100)], 100)
with contextlib.suppress(leasehold.Unavailable):
    c.remove_job("job/")
gone = rig.until(lambda: not c.jobs() and not any(c.contains_many([*values])), 15)
rig.verdict(not gone, f"jobs left: {list(c.jobs())}")
