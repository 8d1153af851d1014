"""A node that was away for a clear() mixes the cleared items' step and count of parts into new
items of the same names that are put as it rejoins. Once it heads them, `min_step` drops items that
are above it, and items with fewer parts than before are never delivered.

Three nodes. One is stopped in good order. The job starts again, as docs/queue.md says: `clear()`,
then the same names, now at step 50. The node is started meanwhile. Takers ask for `min_step=40`.
--control: the node is back before the clear().
"""

# marks: open

import time

from tests.bugs import rig

NAMES = [f"prompt-{i}" for i in range(10000)]
k = rig.Cluster(3, 128, lease_ttl="3s", **rig.FEW_THREADS)
later, smaller = k.c.queue("job/later-step"), k.c.queue("job/fewer-parts")


def put(q, item, step, parts):
    names = [f"part-{i}" for i in range(parts)]
    q.put_many([b"value"] * parts, item=item, part=names, parts=parts, step=step)


def never_delivered(q):
    missing = set(NAMES)
    while missing and (batch := q.take(1024, wait=6, min_step=40)):
        missing -= set(batch.names)
        batch.done()
    return len(missing)


for name in NAMES:
    put(later, name, step=1, parts=4)
    put(smaller, name, step=50, parts=8)
k.nodes[0].stop()
if rig.CONTROL:
    k.nodes[0].start()
    k.settle()
later.clear()
smaller.clear()
if not rig.CONTROL:
    k.nodes[0].start(wait=False)
for name in NAMES:
    put(later, name, step=50, parts=4)
    put(smaller, name, step=50, parts=4)
    time.sleep(0.0002)
k.settle(quiet=3)
lost, stuck = never_delivered(later), never_delivered(smaller)
rig.verdict(
    lost + stuck > 0,
    f"never delivered, of {len(NAMES)} each: {lost} with a later step ({later.stats()['dropped']} "
    f"dropped), {stuck} with fewer parts ({smaller.stats()['unfinished']} unfinished)",
)
