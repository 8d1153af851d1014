"""A `reads=1` object is read, and released only after its lease has expired and the head has
evicted it. Looks for the other copy still having it after a release that gave
True, or after a get has missed it. --control: a release in time.
"""

from tests.bugs import rig

SIZES = ("16MiB", "128MiB")
cluster = rig.Cluster(2, 16, each=lambda i: {"memory": SIZES[i]}, lease_ttl="3s", **rig.LEAN)
client, head = cluster.c, cluster.nodes[0]
keys = [f"read/{i}" for i in range(400)]
client.put_many(dict.fromkeys(keys, b"value"), reads=1)
leases = client.lease_many(keys)
client.read_many(leases, [bytearray(5) for _ in leases])
if rig.CONTROL:
    client.release_many(leases)
rig.until(lambda: head.stats()["kept_bytes"] + head.stats()["leased_bytes"] == 0, 60, "expiry")
rig.squeeze(client)
counted = [key for key, lease in zip(keys, leases, strict=True) if lease.release()]
found = sum(client.contains_many(counted))
rig.allow_only(rig.tally_results(client.get_many(keys)), "miss")
listed, found = len(list(client.scan("read/"))), found + sum(client.contains_many(keys))
rig.verdict(listed + found, f"of {len(keys)} objects that went, {listed} listed and {found} found")
