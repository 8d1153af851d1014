"""A job is removed as idle though its client only makes no call, or is paused, or has lost the one
node that it knew. Or a job whose client was killed stays. Every node restarts meanwhile.
"""

# marks: cores=2

import sys
import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.LEAN)
c = cluster.c


def create(prefix):
    c.put(f"{prefix}key", b"value", keep=True)
    return c.create_job(prefix, limit=rig.MiB)


def other_process(prefix):
    program = "import leasehold, sys, time\n"
    program += "c = leasehold.Client(sys.argv[1], secret=sys.argv[2]); time.sleep(600)"
    return rig.spawn(sys.executable, "-c", program, cluster.addresses, create(prefix))


def left_after(prefix):
    rig.until(lambda: prefix not in c.jobs(), 60)
    time.sleep(3)
    return sorted(c.jobs()), sorted(info.key for info in c.scan())


silent = lh.Client(cluster.nodes[1].address, secret=create("silent/"))
paused, killed = other_process("paused/"), other_process("killed/")
rig.until(lambda: all(job["connections"] for job in c.jobs().values()), 20)
for prefix in c.jobs():
    c.create_job(prefix, limit=rig.MiB, idle_ttl=1)
rig.pause(paused.pid)
killed.kill()
first = left_after("killed/")

paused.kill()
for node in cluster.nodes:
    node.kill()
    node.start()
    cluster.settle()
cluster.nodes[1].lose()
rig.until(lambda: cluster.cli("forget", cluster.nodes[1].address).returncode == 0, 30, "forget")
cluster.settle()
c.create_job("witness/", limit=rig.MiB, idle_ttl=11)  # It goes after any grace has ended.
second = left_after("witness/")
rig.verdict(
    first != (["paused/", "silent/"], ["paused/key", "silent/key"])
    or second != (["silent/"], ["silent/key"]),
    f"left at first: {first}; after the restarts and a loss: {second}",
)
