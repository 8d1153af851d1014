"""A machine is replaced by one at a new address, and its partner's process exits before that joins.
The new node says `ready` with none of their keys, so a rollout goes on to replace the partner,
which has the only copy. --control: the partner keeps running.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 16, rejoin_wait="1s", **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(300)], 100)
replaced, source = cluster.chains()[0]
replaced.lose()
rig.until(lambda: not any(replaced in chain for chain in cluster.chains()), 40, "its removal")
if not rig.CONTROL:
    source.kill()
running = sum(node.running for node in cluster.nodes)
rig.until(lambda: sum(m["up"] for m in cluster.view()["members"]) == running, 40, "the failover")
new = cluster.add(wait=False)
rig.until(lambda: new.is_ready(0) or "serving, but not ready" in new.logged(), 60, "its verdict")
if not new.is_ready(0) and not source.running:
    source.start(wait=False)
new.await_ready()
source.lose()
rig.until(lambda: not any(source in chain for chain in cluster.chains()), 40, "its removal")
counts = rig.tally(cluster.client(timeout=5), stored)
rig.verdict(counts["right"] < len(stored), f"kept keys: {dict(counts)}")
