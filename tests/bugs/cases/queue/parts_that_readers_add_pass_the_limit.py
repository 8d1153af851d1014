"""A writer puts 200 tiny prompts under a limit of 1 MiB, and a reader adds 100 KB to each while the
trainer takes none. Looks for a queue of over twice its limit. --control: each prompt is reserved
with that size.
"""

# marks: open

import contextlib

import leasehold
from tests.bugs import rig

SIZE = 100_000

client = rig.Node(64, **rig.LEAN).client()
queue = client.queue("q", limit=rig.MiB, readers=["sample", "train"])
with contextlib.suppress(leasehold.Full):
    for name in map(str, range(200)):
        if rig.CONTROL:
            queue.reserve(name, size=SIZE + 1)
        queue.put(b"?", item=name, part="prompt")
with contextlib.suppress(leasehold.Full):
    while batch := queue.take(reader="sample"):
        batch.done(add={"answer": [bytes(SIZE)]})
held = queue.stats()["bytes"]
rig.verdict(held > 2 * rig.MiB, f"the queue holds {held / rig.MiB:.1f} times its limit")
