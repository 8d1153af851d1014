"""Addresses are handed out anew at a restart, as by DHCP or a pod network. One machine of six has
rebooted, and its empty node gets the address that its partner had. The partner is written off for
that. It starts 8 s later on its intact segment, at another address, and erases the last copies.
--control: the empty node gets an address that no member had.
"""

# marks: open

import time
from pathlib import Path

from tests.bugs import rig

cluster = rig.Cluster(6, 32, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(900)], 200)
chains = [tuple(chain) for chain in cluster.chains()]
rebooted, partner = max(set(chains), key=chains.count)
(lost_id,) = (m["id"] for m in cluster.view()["members"] if m["address"] == rebooted.address)

if cluster.cli("stop").returncode:
    rig.setup_failed("the cluster did not stop")
for node in cluster.nodes:
    node.process.wait(20)
Path(rebooted.segment).unlink()
addresses = rig.free_address() if rig.CONTROL else partner.address, rebooted.address
rebooted.settings["listen"], partner.settings["listen"] = addresses

for node in cluster.nodes:
    if node is not partner:
        node.start(wait=False)
time.sleep(8)
partner.start(wait=False)
partner.is_ready(20)
cluster.cli("forget", lost_id)  # As the runbook says, if it is still listed.
cluster.settles(30)

recovered = partner.stats()["recovered_objects"]
if not recovered:
    rig.setup_failed("the partner's segment was empty")
counts = rig.tally(cluster.client(timeout=3), stored)
rig.verdict(
    counts["missing"] or counts["wrong"],
    f"{dict(counts)} after the loss of one machine; its partner started with {recovered} objects; "
    f"lost_partitions {cluster.view()['lost_partitions']}",
)
