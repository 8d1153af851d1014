"""Three nodes are three quarters full of values with reads=2, and one dies. A trainer then reads
all the values under leases. Where a value does not fit on the node that stands in, its head takes
the read and never confirms it, so the release gives False and the trainer discards the bytes. It
reads those again, and so uses the evaluator's reads. In the control the nodes are half full.
"""

import time

from tests.bugs import rig

KEYS = [f"rollout/{n}" for n in range(96 if rig.CONTROL else 144)]
VALUE = b"r" * (256 * rig.KiB)


def read(client, keys):
    """Gives the keys that it has not had."""
    leases = dict(zip(keys, client.lease_many(keys), strict=False))
    for lease in filter(None, leases.values()):
        lease.read()
    client.release_many(leases.values())
    return [key for key, lease in leases.items() if not (lease and lease.release())]


cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
cluster.c.put_many(dict.fromkeys(KEYS, VALUE), reads=2)
cluster.nodes[0].kill()
cluster.until(lambda view: not all(member["up"] for member in view["members"]))
time.sleep(2)

trainer = cluster.client()
refused = read(trainer, KEYS)
left = {each.key: each.reads_left for each in cluster.c.scan()}
used = [key for key in refused if left.get(key) != 2]
trainer.close()
if used:
    read(cluster.client(), used)
missed = cluster.c.get_many(used).count(None)
rig.verdict(
    bool(used),
    f"{len(used)} of {len(KEYS)} releases gave False and used a read; "
    f"after one more try, the evaluator missed {missed}",
)
