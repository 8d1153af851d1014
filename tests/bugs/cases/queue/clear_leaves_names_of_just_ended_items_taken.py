"""clear() returns, and only then does the head write the receipts of items that had just ended. The
next run's puts of those names are acknowledged, and store nothing.

One node, no fault. Unfinished items of parts reach the end of their `ttl`, or are dropped by a
take's `min_step`. The job then starts again: `clear()`, a second's rest, and the same names.
--control: the old items neither expire nor are dropped.
"""

# marks: open

import time
from collections import Counter

from tests.bugs import rig

q = rig.Node(64).client().queue("job/rollouts")


def put(names, parts=2, **options):
    for name in names:
        q.put_many([b"value"] * 2, item=name, part=["a", "b"], parts=parts, step=1, **options)


def expire(names):
    put(names, parts=3, ttl=600 if rig.CONTROL else 1.0)
    time.sleep(1.0)


def drop(names):
    put(names, parts=3)
    q.take(min_step=0 if rig.CONTROL else 2)
    time.sleep(0.3)


lost = Counter()
for end, count in 3 * [(expire, 200), (drop, 20000)]:
    names = {f"41/prompt-{i}" for i in range(count)}
    q.clear()
    end(names)
    q.clear()
    time.sleep(1)
    put(names)
    while batch := q.take(1024, wait=1):
        names -= set(batch.names)
        batch.done()
    lost[end.__name__] += len(names)
rig.verdict(
    lost.total() > 0,
    f"put after clear() and never delivered: {lost['expire']} of 600 after a ttl, "
    f"{lost['drop']} of 60000 after a min_step",
)
