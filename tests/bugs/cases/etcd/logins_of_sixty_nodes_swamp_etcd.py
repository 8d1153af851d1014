"""With --etcd-user, a restart of etcd makes all 60 nodes log in at once. Each gives up after 2.5 s
and tries again, while etcd goes on hashing.

So etcd stays swamped, and the nodes that get in mark the healthy rest down. Needs 4 cores: etcd
gets one (--two-cores: two), and the nodes the rest.
--control has no users.
"""

# marks: cores=4

import os
import sys
import time
from pathlib import Path

from tests.bugs import rig

cores, own = sorted(os.sched_getaffinity(0))[:4], 2 if "--two-cores" in sys.argv else 1
if len(cores) != 4:
    rig.setup_failed("needs 4 cores")


def on_etcds_cores(start):
    os.sched_setaffinity(0, cores[:own])
    result = start()
    os.sched_setaffinity(0, cores[own:])
    return result


def cpu():
    return sum(map(int, Path(f"/proc/{etcd.process.pid}/stat").read_text().split()[13:15])) / 100


etcd = on_etcds_cores(rig.Etcd)
login = {} if rig.CONTROL else etcd.add_user()
# In turn, since a start of all at once meets the same trouble.
cluster = rig.Cluster(60, 8, etcd=etcd, each=lambda i: time.sleep(0.25) or {}, **login, **rig.LEAN)
start = cluster.view()
client = cluster.client(timeout=3)
keys = [f"k{i}" for i in range(2000)]
stored = rig.keep_all(client, keys, 100)
etcd.process.terminate()
etcd.process.wait()
on_etcds_cores(etcd.start)
began, before, fewest, failed = time.time(), cpu(), 60, 0
while time.time() - began < (400 if "--long" in sys.argv else 30):
    views = [s["cluster"] for s in rig.until(cluster.stats, 1) or []]
    newest = max(views, key=lambda v: v["epoch"], default={"members": [], "epoch": 0})
    up, reach = sum(m["up"] for m in newest["members"]), sum(v["etcd_reachable"] for v in views)
    errors = len(stored) - rig.tally(client, stored)["right"]
    fewest, failed = min(fewest, up), failed + errors
    rig.say(
        f"{reach} reach etcd, {up} members are up, {newest['epoch'] - start['epoch']} edits, "
        f"{errors} gets failed"
    )
    time.sleep(3)
rig.verdict(
    fewest < 60 or failed or reach < 60,
    f"as few as {fewest} of 60 were up; {failed} gets failed; {reach} reach etcd at the end; "
    f"etcd used {(cpu() - before) / (time.time() - began):.2f} cores",
)
