"""Readers lease reads=1 objects, read them whole and never release (they crash, or hang). Within
the TTL the cluster has an ordinary hiccup. The objects never become evictable. That is a rolling
restart, or else --pause or --etcd. --control: no hiccup.
"""

import signal
import subprocess
import sys
import time

from tests.bugs import rig

how = "pause" if "--pause" in sys.argv else "etcd" if "--etcd" in sys.argv else "restart"
TTL = 12
cluster = rig.Cluster(3, 32, lease_ttl=f"{TTL}s", **rig.FEW_THREADS)
c = cluster.client()
keys = [f"k/{i}" for i in range(300)]
c.put_many({k: bytes(20000) for k in keys}, reads=1)
subprocess.run(
    [
        sys.executable,
        "-c",
        f"""import leasehold,os,time
held = leasehold.Client({cluster.addresses!r}, release=False).lease_many({keys!r})
assert all(len(l.read()) == 20000 for l in held)
time.sleep(.5); os._exit(0)""",
    ],
    check=True,
)
read_at = time.time()
if rig.CONTROL:
    pass
elif how == "restart":
    for n in cluster.nodes:
        n.stop()
        n.start(wait=False).await_ready()
elif how == "pause":
    cluster.nodes[0].pause()
    time.sleep(1.1)
    cluster.nodes[0].resume()
elif how == "etcd":
    rig.pause(cluster.etcd.process.pid)
    time.sleep(4)
    cluster.etcd.process.send_signal(signal.SIGCONT)
if not (cluster.settles()):
    rig.setup_failed("did not settle")
time.sleep(max(0, read_at + 3 * TTL - time.time()))
kept = sum(s["kept_bytes"] for s in cluster.stats())
rig.squeeze(c)  # It stops when one node is full, so a few evictable objects may be left too.
left = sum(c.contains_many(keys))
rig.verdict(
    kept >= 20000,
    f"{how}: two TTLs after their only leases ended, "
    f"{kept // 40000} of {len(keys)} objects are kept; {left} outlast a full cluster",
)
