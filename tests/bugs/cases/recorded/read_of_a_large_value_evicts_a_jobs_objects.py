"""Gets of a large value, with no put, evict the objects of a job that is under its limit.

Two of four nodes are full of kept objects and of the job's. Readers on their hosts get a value that
the other two hold, and mirror it. In the control the readers are on hosts with no node.
"""

from tests.bugs import rig

from ..cluster._machines import HUB, Machines


def beside_the_readers(i):
    return {"clock": None, "listen": f"{HUB}:{7400 + i}"} if i < 2 else {}


cluster = Machines(4, 64, each=beside_the_readers, **rig.LEAN)
c, tag = cluster.c, cluster.tags()
near, far, large = tag(0, 1), tag(2, 3), bytes(8 * rig.MiB)
c.create_job("job/", limit=64 * rig.MiB)
mine = {key: rig.value(key, 4000) for key in (f"job/{near}/{i}" for i in range(2000))}
c.put_many(mine)
c.put(f"model/{far}", large, keep=True)
room = cluster.nodes[0].stats()["free_bytes"]
rig.fill(c, (f"kept/{near}/{i}" for i in range(room >> 16)), bytes(1 << 16), batch=1, keep=True)
if any(s["evictions"] for s in cluster.stats()):
    rig.setup_failed("the fill has evicted")
for host in (0, 1):
    reader = cluster.client(transport="tcp") if rig.CONTROL else cluster.client_on(host)
    if reader.get(f"model/{far}") != large:
        rig.setup_failed("the value is wrong")
missing = rig.tally(c, mine)["missing"]
rig.verdict(missing, f"{missing} of the job's {len(mine)} keys miss after two gets of another key")
