"""A function takes a batch inside an `except` block, works on it, and returns, which drops the
batch. Looks for items that stay taken, and renewed, for three lease TTLs.
--control takes the batch after that block.
"""

# marks: open

import gc
import time

from tests.bugs import rig

queue = rig.Node(64, lease_ttl="2s", **rig.LEAN).client().queue("q")
queue.put_many([b"rollout"] * 8)


def step():
    try:
        raise TimeoutError
    except TimeoutError:
        batch = None if rig.CONTROL else queue.take(8)
    batch = batch or queue.take(8)
    gc.collect()  # As during any long step, which leaves the batch in the oldest generation.
    return len(batch.values)


step()
time.sleep(6)
taken = queue.stats()["taken"]
rig.verdict(taken > 0, f"{taken} of 8 items are still taken, 6 s after their batch was dropped")
