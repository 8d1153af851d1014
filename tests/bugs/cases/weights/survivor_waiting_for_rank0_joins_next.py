"""A trainer's rank 0 dies just before a publish, and its rank 1 is already waiting in `publish`.
The job is started again from its checkpoint and reaches the same step. The old rank 1 joins the
new rank 0, and readers get a set that is half of each run. The rest must raise within 20 s, and
nothing of the old run may join a later set, even at the same step. The new run starts 25 s after
the death.
--control: the old rank 1 is killed too.
"""

import subprocess
import time

import leasehold as lh
from leasehold import weights
from tests.bugs import rig

RANK = """
import sys, time, numpy as np, leasehold
from leasehold import weights
address, run, rank, delay = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
c = leasehold.Client(address)
print("up", flush=True)
time.sleep(delay)
part = weights.Shard(np.full(1000, run), global_shape=(2000,), offset=(1000 * rank,))
try:
    ranks = {"rank": rank, "world_size": 2, "run": str(run)}
    version = weights.publish(c, "policy", {"w": part}, step=7, **ranks)
    print("published", version, flush=True)
except leasehold.Error as error:
    print("raised", error, flush=True)
"""
node = rig.Node(64)


def rank(run, number, delay):
    process = rig.python(RANK, node.address, run, number, delay, stdout=subprocess.PIPE, text=True)
    if process.stdout.readline() != "up\n":
        rig.setup_failed("a rank did not start")
    return process


old = [rank(1, 0, 600), rank(1, 1, 0)]
time.sleep(1)
for process in old if rig.CONTROL else old[:1]:
    process.kill()
time.sleep(25)
rig.say(
    "25 s after rank 0 died, the old rank 1",
    "is still waiting" if old[1].poll() is None else "has ended",
)
new = [rank(2, 0, 0), rank(2, 1, 1)]  # Rank 1 gets there a second later.
rig.say("new rank 0:", new[0].stdout.readline().strip())
got = weights.fetch(lh.Client(node.address), "policy")
if got is None:
    rig.setup_failed("nothing was published")
stale = int((got.state["w"] != 2).sum())
rig.verdict(stale > 0, f"{stale} of 2000 elements of the new run's set are the dead run's")
