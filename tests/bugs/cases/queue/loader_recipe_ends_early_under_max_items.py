"""The "DataLoader" recipe of docs/guides/recipes.md reads a queue with max_items of three batches,
the bound that the manual advises. Its four workers prefetch eight batches before the first is
trained, so the fourth take is empty, and the loop ends while the sampler waits for a place.
--control has no bound.
"""

import re
from pathlib import Path

from tests.bugs import rig

COUNT, TOTAL = 4, 80
for block in re.findall(r"```python\n(.*?)```", Path("docs/guides/recipes.md").read_text(), re.S):
    if "def train_from_loader" in block:
        exec(block, recipes := {})

node = rig.Node(64, **rig.FEW_THREADS)
bound = None if rig.CONTROL else 3 * COUNT
q = node.client().queue("job/rollouts", max_items=bound)
rig.python(
    "import leasehold, sys\n"
    f"q = leasehold.Client(sys.argv[1]).queue('job/rollouts', max_items={bound})\n"
    f"for i in range({TOTAL}): q.put(b'rollout', item=f'prompt-{{i}}', wait=60)",
    node.address,
)
rig.until(lambda: q.stats()["ready"] >= 3 * COUNT, 20, "the first rollouts")
trained = []
recipes["train_from_loader"](q, COUNT, trained.extend)
rig.verdict(len(trained) < TOTAL, f"the loop ended after {len(trained)} of {TOTAL} rollouts")
