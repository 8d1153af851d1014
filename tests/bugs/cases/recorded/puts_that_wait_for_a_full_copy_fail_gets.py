"""Puts that wait for one full node make gets of stored keys fail on another, with no fault.

Writers retry `put(wait=1)` on a chain whose one copy is full of kept objects, so none can succeed.
The other copy has a few plain keys, which a reader holds for the first 0.5 s. They are never
evicted, and cannot be read again. In the control the puts do not wait.
"""

import contextlib
import itertools
import threading
import time
from collections import Counter

import leasehold
from tests.bugs import rig
from tests.bugs.rig import MiB

WRITERS = 32

cluster = rig.Cluster(4, 32, **rig.LEAN)
c, tag = cluster.c, cluster.tags()
roomy, full = (number for number in cluster.members() if number < 2)
stored = {key: rig.value(key, MiB) for key in (f"plain/{tag(0, 1)}/{i}" for i in range(6))}
c.put_many(stored)
for pair, mib in ((tag(roomy, 2), 26), (tag(full, 3), 32)):
    rig.fill(c, (f"kept/{pair}/{i}" for i in range(mib)), bytes(MiB), batch=1, keep=True)
if rig.tally(c, stored)["right"] < len(stored):
    rig.setup_failed("the plain keys do not read")


def write(number):
    client = cluster.client()
    for turn in itertools.count():
        with contextlib.suppress(leasehold.Full):
            key = f"rollout/{tag(0, 1)}/{number}/{turn}"
            client.put(key, bytes(MiB), reads=1, wait=0 if rig.CONTROL else 1)
            rig.setup_failed("a put found room")
        time.sleep(rig.CONTROL)


leases = c.lease_many([*stored])
for number in range(WRITERS):
    threading.Thread(target=write, args=(number,), daemon=True).start()
time.sleep(0.5)
c.release_many(leases)
time.sleep(3)
results, slowest, end = Counter(), 0, time.monotonic() + 20
while (began := time.monotonic()) < end:
    results += rig.tally(c, dict([next(iter(stored.items()))]))
    slowest = max(slowest, time.monotonic() - began)
    time.sleep(0.05)
evictions = cluster.nodes[roomy].stats()["evictions"]
rig.verdict(
    results["Unavailable"] or slowest > 3,
    f"gets of a stored key: {dict(results)}, the slowest in {slowest:.1f} s; {evictions} evictions",
)
