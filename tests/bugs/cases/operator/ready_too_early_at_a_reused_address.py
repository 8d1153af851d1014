"""A rolling replacement, with clean stops, gated on `ready`. The first new node gets a new address,
and each later one the address that the step before has freed, as from a pool. The second is taken
for the successor of the member that had it, which holds nothing, so it ends no --rejoin-wait and
says `ready` while no copy has been made. --control: each gets a new address.
"""

import time

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(2000)], 200)
free = rig.free_address()
for node in k.nodes[:3]:
    node.stop()
    node.lose()
    time.sleep(1)
    new = k.add(listen=free)
    rig.say("ready, with copies missing:", new.stats()["cluster"]["copies_missing"])
    free = rig.free_address() if rig.CONTROL else node.address
time.sleep(1)
reads = rig.tally(k.client(timeout=2), expected)
rig.verdict(reads["right"] < len(expected), f"kept keys: {dict(reads)}; {k.brief()}")
