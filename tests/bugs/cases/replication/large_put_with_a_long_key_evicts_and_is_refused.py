"""Kept objects with long keys fill one shard's records, beside one small plain object. A large put
of a long key there is promised a slot, evicts most of both nodes, and is then refused. No copy
fails, and no client stalls. --control: the shard has no plain object, so it promises nothing.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(2, 64, **rig.LEAN)
client = cluster.client(transport="tcp")
plain = [f"{{other}}{i}" for i in range(60)]
for key in plain:
    client.put(key, bytes(rig.MiB))
client.put("{long}small", b"x", keep=True)
if not sum(rig.fill(client, [f"{{long}}{i:01000}"], b"x", keep=True) for i in range(20000)):
    rig.setup_failed("the shard did not fill")
if not rig.CONTROL:
    client.put("{long}small", b"x")
before = sum(client.contains_many(plain))
refused = rig.fill(client, ["{long}" + "z" * 1000], bytes(48 * rig.MiB))
lost = before - sum(client.contains_many(plain))
outcome = "was refused" if refused else "was stored"
rig.verdict(refused and lost > 1, f"the put {outcome}, and {lost} of {before} plain objects went")
