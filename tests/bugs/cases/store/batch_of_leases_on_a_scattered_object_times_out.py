"""A batch of leases on an object of many pieces is `Unavailable` on a sound node, as grants still
come.

An object of 32 MiB lies in the holes that removed objects of 208 B have left. A client with a
`timeout` of 2 s takes 100 leases on it in one call. --control leaves one hole.
"""

from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(64, **rig.FEW_THREADS)
client = node.client()
keys = [f"small/{number}" for number in range(300_000)]
rig.fill(client, keys, bytes(208), keep=True)
client.remove_many(keys[150_000:] if rig.CONTROL else keys[::2])
client.put("shard", bytes(32 * MiB))

leases = node.client(timeout=2).lease_many(["shard"] * 100, return_exceptions=True)
counts = rig.tally_results(leases)
rig.verdict(counts["ok"] < 100, f"the leases were {dict(counts)}")
