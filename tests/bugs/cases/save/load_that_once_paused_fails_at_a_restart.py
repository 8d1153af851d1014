"""A rollback is paused for 6 s, and goes on. No other load ever runs. Later one node of three
restarts. Looks for a load that fails and leaves the job erased. --control leaves the pause out.
"""

import signal
import subprocess
import time

from tests.bugs import rig

LOADER = """
import leasehold, sys
try:
    print(leasehold.Client(sys.argv[1], transport="tcp").load(sys.argv[2], replace=True))
except leasehold.Error as error:
    print(repr(error))
"""
slow, sent = False, []


def slow_link(data):
    if slow and b"job/" in data and len(data) > 2000:
        sent.append(1)
        time.sleep(len(data) / 4e6)


def relayed(_):
    proxy = rig.Proxy(listen := rig.free_address())
    proxy.on_request = slow_link
    return {"listen": listen, "advertise": proxy.address}


cluster, folder = rig.Cluster(3, 512, each=relayed, suspect_after="3s", **rig.LEAN), rig.folder()
stored = rig.keep_all(cluster.c, [f"job/{n}" for n in range(15_000)], 27_000)
cluster.c.save("job/", folder)
slow = True
loader = rig.python(LOADER, cluster.addresses, folder, stdout=subprocess.PIPE)
rig.until(lambda: sum(map(cluster.c.contains, list(stored)[:20])) < 5, 30, "the removal")
if not rig.CONTROL:
    rig.pause(loader.pid)
    time.sleep(6)
    loader.send_signal(signal.SIGCONT)
time.sleep(2)
if loader.poll() is not None:
    rig.missed_moment(f"the load had ended: {rig.hear(loader, 1)}")
cluster.nodes[1].stop()
cluster.nodes[1].start(wait=False)
time.sleep(3)
slow = False
said = rig.hear(loader, 100)
counts = dict(rig.tally(cluster.c, stored))
rig.verdict(set(counts) != {"right"}, f"{counts}; {said}")
