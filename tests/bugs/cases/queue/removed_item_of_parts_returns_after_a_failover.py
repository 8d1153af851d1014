"""`remove` of one key of an item of parts gives True, and its head is then killed. The next head
knows nothing of the rest of the removal: it delivers an item whose own key was removed, and joins
the remains of one that lost a part to the parts that are put under its name later.

Three nodes, one kill, straight after `remove_many` has returned.
--control: the kill comes three seconds later.
"""

# marks: open

import time
from collections import Counter

from tests.bugs import rig

NAMES = [f"prompt-{i}" for i in range(900)]
k = rig.Cluster(3, 64, lease_ttl="3s", **rig.FEW_THREADS)
by_key, by_part = k.c.queue("job/by-key"), k.c.queue("job/by-part")


def put(q, value):
    for name in NAMES:
        q.put_many([value] * 2, item=name, part=["tokens", "reward"], parts=2)


def take_all(q):
    values = Counter()
    while batch := q.take(1024, wait=5):
        values.update((value["tokens"], value["reward"]) for value in batch.values)
        batch.done()
    return values


put(by_key, b"old")
put(by_part, b"old")
with by_key.take(len(NAMES), at_least=len(NAMES), wait=10) as batch:
    keys = batch.keys
keys += [each.key for each in k.c.scan("job/by-part/") if each.key.endswith("reward~")]
if k.c.remove_many(keys) != [True] * 2 * len(NAMES):
    rig.setup_failed("some key was not removed")
time.sleep(3 * rig.CONTROL)
k.nodes[0].kill()
revived = take_all(by_key).total()
put(by_part, b"new")
mixed = len(NAMES) - take_all(by_part)[b"new", b"new"]
rig.verdict(
    revived + mixed > 0,
    f"of {len(NAMES)} each: {revived} removed items were delivered, and {mixed} that were put "
    "anew came with a removed item's part",
)
