"""Machines are replaced one at a time, gated on `ready`. Each is powered off, and its replacement
is started at once, at a new address. That joins before its predecessor is marked down, so it ends
no --rejoin-wait, and says `ready` while no copy has been made. --control: it starts 3 s later.
"""

import time

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(2000)], 200)
old = sorted(k.nodes, key=lambda node: node.stats()["cluster"]["editor"])[:2]
for node in old:
    node.pause()  # A machine with no power refuses no connection.
    time.sleep(3 if rig.CONTROL else 0)
    new = k.add()
    rig.say("ready, with copies missing:", new.stats()["cluster"]["copies_missing"])
    node.lose()
for node in old:
    rig.until(lambda: k.cli("forget", node.address).returncode == 0, 10, "forget")
k.settle()
reads = rig.tally(k.client(timeout=2), expected)
lost = k.view()["lost_partitions"]
rig.verdict(reads["right"] < len(expected), f"kept keys: {dict(reads)}; {lost} partitions lost")
