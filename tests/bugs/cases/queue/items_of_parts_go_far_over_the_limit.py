"""A queue of items of parts goes hundreds of items over its `limit`, not a few for each node.

Three nodes, one writer, equal items, no fault. A take empties one node. The others then use the
room that it does not, and it still admits its whole even share without asking them.
--control: the items have no parts.
"""

# marks: open

import contextlib
import itertools

import leasehold
from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

LIMIT, SIZE, A_FEW = 12 * MiB, 8 * KiB, 10
k = rig.Cluster(3, 64, suspect_after="1m", **rig.FEW_THREADS)
q = k.c.queue("job/rollouts", limit=LIMIT)
names, most = map(str, itertools.count()), 0
for _ in range(4):
    for name in itertools.islice(names, 3000):
        with contextlib.suppress(leasehold.Full):
            q.put(bytes(SIZE), **{} if rig.CONTROL else {"item": name, "part": "a", "parts": 1})
    most = max(most, q.stats()["bytes"])
    q.take(512, at_least=512, wait=5).done()
over = (most - LIMIT) // SIZE
rig.verdict(
    over > A_FEW * len(k.nodes), f"{most / LIMIT:.2f} times the limit, which is {over} items over"
)
