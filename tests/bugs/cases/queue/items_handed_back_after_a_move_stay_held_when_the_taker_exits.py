"""Nodes join while a trainer holds a batch. It leaves `with` and exits in good order, and the items
whose partitions have moved stay held until their leases end, not "at once".

Three nodes, and three more. No fault.
--control: the nodes join before the take.
"""

import sys

import leasehold
from tests.bugs import rig

ITEMS = 600


def trainer(addresses):
    with (
        leasehold.Client(addresses) as client,
        client.queue("job/rollouts").take(ITEMS, at_least=ITEMS, wait=20),
    ):
        rig.say("ready")
        sys.stdin.readline()


def main():
    k = rig.Cluster(3, 32, lease_ttl="120s", **rig.FEW_THREADS)

    def grow():
        for _ in range(3):
            k.add()
        k.settle(quiet=2)

    for q in [k.client_on(i).queue("job/rollouts") for i in range(3)] * (ITEMS // 3):
        q.put(b"item")
    if rig.CONTROL:
        grow()
    process = rig.role("trainer", k.addresses)
    rig.ready(process)
    if not rig.CONTROL:
        grow()
    rig.tell(process)
    process.wait(30)
    held = ITEMS - len(k.client().queue("job/rollouts").take(ITEMS, at_least=ITEMS, wait=10))
    return held == 0, f"{held} of {ITEMS} items are held 10 s after they were handed back"


rig.run(main, {"trainer": trainer})
