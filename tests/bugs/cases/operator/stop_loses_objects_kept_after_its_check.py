"""Nodes with no segment hold nothing kept as `leasehold stop` looks. etcd stalls for 0.5 s,
in which a job's kept puts are confirmed. The nodes obey the order without looking again, though it
had no `--force`. --control makes the puts just before the command.
"""

# marks: open

import signal
import subprocess
import time

from tests.bugs import rig

cluster = rig.Cluster(3, 16, segment=None, **rig.LEAN)
keys = [f"key/{i}" for i in range(300)]
kept = rig.keep_all(cluster.c, keys, 100) if rig.CONTROL else None
rig.pause(cluster.etcd.process.pid)
stop = rig.spawn(rig.BINARY, "stop", "-a", cluster.addresses, stderr=subprocess.DEVNULL)
time.sleep(0.3)
kept = kept or rig.keep_all(cluster.c, keys, 100)
time.sleep(0.2)
cluster.etcd.process.send_signal(signal.SIGCONT)
if stop.wait() == 0:
    for node in cluster.nodes:
        node.process.wait(30)
    for node in cluster.nodes:
        node.start(wait=False)
cluster.settle()
counts = rig.tally(cluster.client(), kept)
rig.verdict(counts["right"] != len(kept), f"stop exited with {stop.returncode}; {dict(counts)}")
