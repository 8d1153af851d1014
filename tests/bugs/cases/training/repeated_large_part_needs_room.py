"""A sampler does a preempted one's work again, and so repeats two parts of 5 MiB: one of an item
that is done, and one with a later step. Kept objects fill the job. Looks for a repeat that is
`Full`. --control has parts of 100 KiB, for which there is no room either.
"""

import leasehold
from tests.bugs import rig

SIZE = 100 * rig.KiB if rig.CONTROL else 5 * rig.MiB
node = rig.Node(128)
c = node.client(secret=node.client().create_job("job/", limit=64 * rig.MiB))
queue = c.queue("job/groups")


def put_both(step):
    """Gives how many were refused."""
    refused = 0
    for item, parts in ("done", 1), ("unfinished", 2):
        try:
            queue.put(bytes(SIZE), item=item, part="tokens", parts=parts, step=step, wait=1)
        except leasehold.Full:
            refused += 1
    return refused


if put_both(step=1) or queue.take(wait=1).done() != [True]:
    rig.setup_failed("the first parts were not stored")
rig.fill(c, [f"job/backlog/{n}" for n in range(1100)], bytes(64 * rig.KiB), keep=True)
refused = put_both(step=2)
rig.verdict(refused > 0, f"{refused} of 2 repeats were Full")
