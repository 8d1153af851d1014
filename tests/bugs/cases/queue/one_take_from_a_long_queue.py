"""A queue with readers is many slices long, and a trainer's first take has a min_step above nearly
all of it. Each head lists and drops its items bit by bit. Looks for an old item that is given out
or is left behind, or a new one that is passed over.

With a million items, one walk under the queue's lock had healthy nodes marked down.
"""

from tests.bugs import rig

OLD, NEW, RUN = 60_000, 16, 10_000

cluster = rig.Cluster(2, 256, **rig.FEW_THREADS)
queue = cluster.client(timeout=60).queue("rollouts", readers=["reward", "train"])
for first in range(0, OLD, RUN):
    names = [f"old-{n}" for n in range(first, first + RUN)]
    queue.put_many([b"old"] * RUN, item=names, part="tokens", step=1)
queue.put_many([b"new"] * NEW, item=[f"new-{n}" for n in range(NEW)], part="tokens", step=9)

batch = queue.take(NEW, reader="train", min_step=5, wait=60, at_least=NEW)
steps = list(batch.steps)
batch.done()
left = len(queue.take(1, reader="train", wait=0))
rig.verdict(
    steps != [9] * NEW or left > 0, f"the take gave steps {steps}, and the next {left} items"
)
