"""A publisher is killed as it waits for room, with two thirds of its job's limit stored. Tiny items
then take the last bytes. Looks for later publishes that are `Full`, though they would fit in the
place of the dead one's shards. --control puts no items.
"""

import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def publish(address, mib, wait):
    state = {"w": np.ones(int(mib) * rig.MiB, np.uint8)}
    weights.publish(leasehold.Client(address), "job/policy", state, wait=int(wait))


def main():
    node, refused = rig.Node(128), 0
    c = node.client()
    c.create_job("job/", limit=24 * rig.MiB)
    publish(node.address, 8, 0)
    doomed = rig.role("publish", node.address, 24, 60)
    rig.until(lambda: c.jobs()["job/"]["kept_bytes"] > 23 * rig.MiB, 20, "the storing of shards")
    doomed.kill()
    end = time.monotonic() + 5
    while time.monotonic() < end:
        c.queue("job/rewards").put_many(
            [] if rig.CONTROL else [b"0.5"] * 500, return_exceptions=True
        )
        time.sleep(0.01)
    for _ in range(3):
        try:
            publish(node.address, 8, 4)
        except leasehold.Full:
            refused += 1
    held = sum(each.size for each in c.scan("job/policy")) / rig.MiB
    return not refused, f"{refused} of 3 publishes were Full; weights of 8 MiB hold {held:.1f} MiB"


rig.run(main, {"publish": publish})
