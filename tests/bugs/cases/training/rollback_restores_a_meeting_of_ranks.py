"""A periodic save comes as rank 0 waits in `publish` for rank 1. Later the idle trainer rolls its
job back, and does that step again. Rank 0 comes 25 s after rank 1, with a `timeout` of 40 s.
Looks for a failed publish, though no rank has died. --control saves between two publishes.
"""

# marks: open

import sys
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def rank(address, number):
    client, number = leasehold.Client(address), int(number)
    seat = {"rank": number, "world_size": 2, "run": "one start of the trainer", "timeout": 40}
    for step in map(int, sys.stdin):
        state = {"w": weights.Shard(np.full(4, step), global_shape=(8,), offset=(4 * number,))}
        try:
            weights.publish(client, "job/policy", state, step=step, **seat)
            rig.say("published")
        except leasehold.Error as error:
            rig.say(error)


def main():
    node, folder = rig.Node(64), rig.folder()
    c, ranks = node.client(), [rig.role("rank", node.address, number) for number in range(2)]

    def publish(step, first=0, between=lambda: None):
        rig.tell(ranks[first], step)
        between()
        rig.tell(ranks[1 - first], step)
        return [rig.hear(each, 60) for each in ranks]

    def save():
        time.sleep(0.5)
        c.save("job/", folder)

    publish(1)
    if rig.CONTROL:
        save()
    if {*publish(2, between=lambda: rig.CONTROL or save()), *publish(3)} != {"published"}:
        rig.setup_failed("a publish failed before the rollback")
    c.load(folder, replace=True)
    said = publish(weights.fetch(c, "job/policy").step + 1, first=1, between=lambda: time.sleep(25))
    return said == ["published"] * 2, f"the ranks said {said}"


rig.run(main, {"rank": rank})
