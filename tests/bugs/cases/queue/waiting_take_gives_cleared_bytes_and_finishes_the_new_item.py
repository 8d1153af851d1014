"""A take that waits for `at_least` returns the bytes of cleared items, and its `done` frees the new
items of the same names, which nobody has read.

One node, no fault. A trainer waits for eight items and has been given four. The samplers start
again as docs/guides/queue.md says: `clear()`, then the same names. Every item that was put after
the clear must be read by some taker. --control: the second run uses other names.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

node = rig.Node(64)
sampler, trainer = (node.client().queue("job/rollouts") for _ in range(2))


def put(name, run):
    values = [f"{run} {name} {part}".encode() for part in ("tokens", "reward")]
    sampler.put_many(values, item=name, part=["tokens", "reward"], parts=2)
    return values[0]


def train(count, **options):
    with trainer.take(count, **options) as batch:
        return [
            value["tokens"] for value, won in zip(batch.values, batch.done(), strict=False) if won
        ]


waiting = ThreadPoolExecutor().submit(train, 8, at_least=8, wait=10)
for i in range(4):
    put(f"prompt-{i}", "old")
rig.until(lambda: sampler.stats()["takers"], 5, "the trainer's wait")
time.sleep(0.5)
sampler.clear()
new = {put(f"{'other' if rig.CONTROL else 'prompt'}-{i}", "new") for i in range(8)}
finished = waiting.result()
while more := train(8, wait=1):
    finished += more
stale = [value for value in finished if value.startswith(b"old")]
lost = new - set(finished)
rig.verdict(
    bool(lost or stale),
    f"{len(lost)} of 8 acknowledged items were never delivered; done gave True for {len(stale)} "
    f"cleared ones; {sampler.stats()['bytes']} bytes are left",
)
