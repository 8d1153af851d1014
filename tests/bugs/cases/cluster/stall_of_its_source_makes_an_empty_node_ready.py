"""A rolling restart of six nodes with no segments, which waits for each `ready`. While the first is
being refilled, its partner stalls for 2.5 s. The first then says `ready` with a part of its data,
and goes on saying so once the partner is back. The partner's restart loses the rest.
--control: the partner does not stall.
"""

# marks: open

import time

from tests.bugs import rig

cluster = rig.Cluster(6, 64, segment=None, repair_rate="2MiB", **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(3000)], 28 * rig.KiB)
chains = [tuple(chain) for chain in cluster.chains()]
first, partner = max(set(chains), key=chains.count)

first.stop()
first.start(wait=False)
rig.until(lambda: first.stats()["objects"], 20, "the start of the refill")
if not rig.CONTROL:
    partner.pause()
    time.sleep(2.5)
    partner.resume()
# Every node is up and every key reads before the rollout goes on.
rig.until(lambda: all(m["up"] for m in cluster.view()["members"]), 20, "the partner's return")
rig.until(lambda: all(cluster.c.contains_many([*stored])), 20, "a read of every key")
first.await_ready()
had, missing = first.stats()["objects"], cluster.view()["copies_missing"]
wanted = partner.stats()["objects"]

partner.stop()
partner.start(wait=False).is_ready(40)
counts = rig.tally(cluster.client(timeout=3), stored)
view = cluster.view()
rig.verdict(
    counts["right"] < len(stored),
    f"{dict(counts)}; ready with {had} of {wanted} objects and {missing} copies missing; "
    f"{view['lost_partitions']} partitions lost, {view['partitions_to_recover']} to recover",
)
