"""Two jobs' limits fit the cluster, and nothing is kept or leased. One is at its limit with small
values and then puts large ones. It goes far over its limit, and the other job's objects are evicted
for it. In the control its earlier values were large too.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(2, 512, **rig.LEAN)
c = cluster.c
busy = cluster.client(secret=c.create_job("a/", limit=120 * rig.MiB))
quiet = cluster.client(secret=c.create_job("b/", limit=340 * rig.MiB))
if any(job["overcommitted"] for job in c.jobs().values()):
    rig.setup_failed("the limits do not fit")
keys = [f"b/{n}" for n in range(5200)]
rig.fill(quiet, keys, bytes(64 * rig.KiB), batch=50)
size = 4 * rig.MiB if rig.CONTROL else 256
rig.fill(busy, (f"a/first/{n}" for n in range(116 * rig.MiB // size)), bytes(size), batch=2000)
if any(each["evictions"] for each in cluster.stats()):
    rig.setup_failed("the jobs did not fit")

for n in range(28):
    busy.put(f"a/large/{n}", bytes(4 * rig.MiB))
used = c.jobs()["a/"]["used_bytes"] // rig.MiB
lost = sum(not quiet.contains(key) for key in keys)
evicted = len(keys) - c.jobs()["b/"]["objects"]
rig.verdict(
    evicted,
    f"the busy job held {used} of its 120 MiB. Of the quiet job's {len(keys)} objects, "
    f"{evicted} were evicted on each node, and {lost} miss",
)
