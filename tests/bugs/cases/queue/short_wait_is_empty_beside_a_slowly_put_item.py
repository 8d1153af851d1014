"""A take that waits 0.1 s is empty, though a node that is up has had an item ready all that time.
One that does not wait finds it.

Three nodes, no fault. The item is large, so its put is slow, and its node keeps it for a taker of
its own for as long again. The client trusts that a wait of 0.1 s would have brought an offer.
--control: the item is small.
"""

# marks: open

import time

from tests.bugs import rig

ROUNDS, WAIT = 4, 0.1
k = rig.Cluster(3, 1024, suspect_after="1m", **rig.FEW_THREADS)
near, far = (k.client_on(i).queue("job/rollouts") for i in range(2))
value = bytes(1 if rig.CONTROL else 400 * rig.MiB)
empty = 0
for _ in range(ROUNDS):
    far.take()
    near.take()
    rig.until(lambda: near.put(value) is None, 30, "a put")
    rig.until(lambda: far.stats()["ready"], 5, "the item's being ready")
    empty += not far.take(wait=WAIT).done()
    near.clear()
    time.sleep(0.3)
rig.verdict(empty > 0, f"{empty} of {ROUNDS} takes were empty beside a ready item")
