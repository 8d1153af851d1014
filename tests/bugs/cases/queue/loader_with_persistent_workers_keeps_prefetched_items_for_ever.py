"""docs/guides/recipes.md lets the workers of an IterableDataset take for themselves and yield
`batch.values, batch.detach()`, with persistent_workers=True. The trainer runs epochs of three
steps. At each new epoch PyTorch throws away what the workers had prefetched, and the workers renew
those items for ever: nobody trains them, and once they fill max_items the samplers and the trainer
stop. --control keeps one iterator through all the epochs.
"""

import itertools
import threading
import time

from torch.utils.data import DataLoader, IterableDataset

import leasehold
from tests.bugs import rig

EPOCHS, STEPS, COUNT = 8, 3, 2


class Rollouts(IterableDataset):
    def __init__(self, q):
        self.q = q

    def __iter__(self):
        while batch := self.q.take(COUNT, at_least=COUNT, wait=5):
            yield batch.values, batch.detach()


def sample():
    with node.client() as client:
        own = client.queue("job/rollouts", max_items=24)
        for number in itertools.count():
            try:
                own.put(b"rollout", item=f"prompt-{number}", wait=60)
            except leasehold.Full:
                return


node = rig.Node(64, lease_ttl="1s", **rig.FEW_THREADS)
q = node.client().queue("job/rollouts", max_items=24)
threading.Thread(target=sample, daemon=True).start()
loader = DataLoader(Rollouts(q), None, num_workers=2, persistent_workers=True)
source, steps = iter(loader) if rig.CONTROL else loader, 0
for _ in range(EPOCHS):
    before = steps
    for _, share in itertools.islice(source, STEPS):
        time.sleep(0.2)
        share.done()
        steps += 1
    if steps == before:
        break
time.sleep(3)
stats = q.stats()
rig.verdict(
    steps < EPOCHS * STEPS,
    f"{steps} of {EPOCHS * STEPS} steps were trained; three TTLs later {stats['taken']} items are "
    f"taken and {stats['ready']} are ready",
)
