"""Two ranks publish with `wait=60` in a job that has no room for 30 s. Meanwhile a reward worker's
tiny items take the last bytes of its limit. Looks for a publish that fails before its wait is over,
though both ranks live. --control has no reward worker.
"""

# marks: open

import contextlib
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

SIZES = rig.KiB, 16 * rig.MiB  # So that rank 0 has written its own, and waits for rank 1.


def rank(addresses, number):
    client, number = leasehold.Client(addresses), int(number)
    state = {f"stage {number}": np.ones(SIZES[number], np.uint8)}
    seat, began = {"rank": number, "world_size": 2, "run": "one"}, time.monotonic()
    rig.say("ready")
    try:
        weights.publish(client, "job/policy", state, step=1, wait=60, **seat)
        rig.say("published")
    except leasehold.Error as error:
        rig.say(f"after {time.monotonic() - began:.0f} s: {error}")


def main():
    cluster = rig.Cluster(3, 128, suspect_after="1m", **rig.FEW_THREADS)
    c = cluster.client(secret=cluster.c.create_job("job/", limit=32 * rig.MiB))
    rig.keep_all(c, [f"job/backlog/{n}" for n in range(384)], 64 * rig.KiB)
    ranks = [rig.role("rank", cluster.addresses, number) for number in range(2)]
    for each in ranks:
        rig.ready(each)
    room_at = time.monotonic() + 30
    time.sleep(1)
    while time.monotonic() < room_at:
        with contextlib.suppress(leasehold.Full):
            c.queue("job/rewards").put_many([] if rig.CONTROL else [b"0.5"] * 100)
        time.sleep(0.005)
    c.remove_prefix("job/backlog/")
    said = [rig.hear(each, 40) for each in ranks]
    return said == ["published"] * 2, f"the ranks said {said}"


rig.run(main, {"rank": rank})
