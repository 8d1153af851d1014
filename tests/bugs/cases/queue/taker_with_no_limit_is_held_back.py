"""A reader is held back by the limit, and is started again with a handle that has none. Looks for
items that it is still not given. --control never had a limit.
"""

from tests.bugs import rig

READERS = ["generate", "train"]

cluster = rig.Cluster(3, 32, **rig.LEAN)
left = {}
for stale in ("drop", "wait"):
    name = f"job/{stale}"
    with cluster.client() as first:
        queue = first.queue(name, readers=READERS, limit=None if rig.CONTROL else rig.MiB)
        queue.put_many([b"prompt"] * 60)
        for _ in range(30):
            if batch := queue.take(reader="generate", stale=stale):
                batch.done(add={"answer": [bytes(100_000)]})
    queue = cluster.client().queue(name, readers=READERS)
    while batch := queue.take(reader="generate", stale=stale, wait=3):
        batch.done(add={"answer": [bytes(100_000)]})
    left[stale] = queue.stats(reader="generate")["ready"]
rig.verdict(any(left.values()), f"of 60 ready items, it was never given {left}")
