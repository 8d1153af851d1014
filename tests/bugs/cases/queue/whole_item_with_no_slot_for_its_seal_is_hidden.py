"""The last part of an item takes its shard's last slot, so its seal has none. The put is
acknowledged, but no take finds the item, and it is neither `ready` nor `unfinished`.

One node, no fault. Each item is taken and done at once, until their names fill the table and puts
are `Full`, as docs/known-issues.md says. Every put that was not refused must have been delivered.
--control: the table is large enough.
"""

# marks: open

import contextlib

import leasehold
from tests.bugs import rig

q = rig.Node(64, max_objects=None if rig.CONTROL else 8192).client().queue("job/rollouts")
missing = set()


def finish(**options):
    batch = q.take(100, **options)
    missing.difference_update(batch.names)
    return batch.done()


for name in map(str, range(36000)):
    with contextlib.suppress(leasehold.Full):
        q.put(b"value", item=name, part="only", parts=1)
        missing.add(name)
    finish()
while finish(wait=5):
    pass
stats = q.stats()
counted = sum(stats[each] for each in ("ready", "taken", "set_aside", "standbys", "unfinished"))
rig.verdict(
    bool(missing), f"{len(missing)} acknowledged items are given to no take; stats counts {counted}"
)
