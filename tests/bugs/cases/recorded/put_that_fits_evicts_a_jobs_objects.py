"""A put that fits in the free memory evicts the objects of a job that is far under its limit (J3).

The nodes are 98% kept, and what is free lies in pieces. The put evicts only in the hope of a larger
hole. In the control the free memory is one piece.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(2, 64, **rig.LEAN)
c, kept, mine = cluster.c, [], {}
c.create_job("job/", limit=16 * rig.MiB)


def free():
    return min(s["free_bytes"] for s in cluster.stats())


while len(kept) < 960 or free() >= 64 * rig.KiB:
    kept.append(f"kept/{len(kept)}")
    c.put(kept[-1], bytes(64 * rig.KiB), keep=True)
    if len(kept) % 8 == 0 and len(mine) < 100:
        key = f"job/{len(mine)}"
        c.put(key, mine.setdefault(key, rig.value(key, 1000)))
c.remove_many(kept[900:912] if rig.CONTROL else kept[900:924:2])
before, size = free(), 200 * rig.KiB
if before < 3 * size or rig.tally(c, mine)["right"] < len(mine):
    rig.setup_failed(f"{before} bytes are free, and the job has {rig.tally(c, mine)}")
for _ in range(4):
    c.put("other", bytes(size))
    c.remove("other")
missing = rig.tally(c, mine)["missing"]
rig.verdict(
    missing,
    f"{missing} of the job's {len(mine)} keys miss after 4 puts of {size >> 10} KiB, "
    f"each with {before >> 10} KiB free",
)
