"""A put of 8 KiB evicts an unread object of 128 MiB, though 2 MiB are free and it fits without.

A node of 256 MiB holds that plain object, and is filled with `reads=1` objects of 4 KiB. Every
other one of the first 1,024 is consumed. The put may then evict up to 1/64 of the node. --control
consumes 512 that lie side by side.
"""

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

node = rig.Node(256, **rig.FEW_THREADS)
client = node.client()
client.put("shard", bytes(128 * MiB))
keys = [f"rollout/{number}" for number in range(128 * MiB // (4 * KiB))]
if rig.fill(client, keys, bytes(4 * KiB), batch=1000, reads=1) or not client.contains("shard"):
    rig.setup_failed("the objects did not fit")
client.get_many(keys[:512] if rig.CONTROL else keys[:1024:2])

client.put("next", bytes(8 * KiB), reads=1)
evicted = node.stats()["evicted_bytes"]
rig.verdict(
    evicted > 256 * MiB // 64, f"with 2 MiB free, a put of 8 KiB evicted {evicted // MiB} MiB"
)
