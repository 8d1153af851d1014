"""Samplers are paced by a queue's limit, and the job is saved now and then. Nothing fails.
Looks for a backlog that is far over the limit. --control saves another prefix.
"""

# marks: open

import contextlib
import time

import leasehold
from tests.bugs import rig

LIMIT, SAVES = rig.MiB, 100


def sampler(addresses):
    queue = leasehold.Client(addresses).queue("job/rollouts", limit=LIMIT)
    rig.say("ready")
    while True:
        with contextlib.suppress(leasehold.Full):
            queue.put(bytes(10000), wait=60)


def trainer(addresses):
    queue = leasehold.Client(addresses).queue("job/rollouts", limit=LIMIT)
    rig.say("ready")
    while True:
        queue.take(8, wait=1).done()
        time.sleep(0.01)


def main():
    cluster, folder = rig.Cluster(6, 64, suspect_after="1m", **rig.FEW_THREADS), rig.folder()
    for role in "sampler", "sampler", "sampler", "trainer":
        rig.ready(rig.role(role, cluster.addresses))
    most = slowest = 0
    for _ in range(SAVES):
        began = time.monotonic()
        cluster.c.save("other/" if rig.CONTROL else "job/", folder)
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(0.2)
        most = max(most, cluster.c.queue("job/rollouts").stats()["bytes"] / LIMIT)
    return most < 1.25, f"{most:.2f} times the limit; the slowest save took {slowest:.3f} s"


rig.run(main, {"sampler": sampler, "trainer": trainer})
