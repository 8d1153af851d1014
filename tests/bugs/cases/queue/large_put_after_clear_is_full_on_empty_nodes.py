"""A large put that follows clear() at once is now and then `Full` on an empty cluster: the room
that "is being written" is that of its own first attempt.

Three nodes, one client, no fault.
--control: each item is taken and done, not cleared.
"""

# marks: open, racing

import leasehold
from tests.bugs import rig

ROUNDS = 500
k = rig.Cluster(3, 64, suspect_after="1m", **rig.FEW_THREADS)
q, value = k.client_on(0).queue("job/rollouts"), bytes(40 * rig.MiB)
refused = 0
for _ in range(ROUNDS):
    try:
        q.put(value)
    except leasehold.Full as error:
        rig.say(error)
        refused += 1
    q.take().done() if rig.CONTROL else q.clear()
rig.verdict(refused > 0, f"{refused} of {ROUNDS} puts of 40 MiB were Full on empty nodes of 64 MiB")
