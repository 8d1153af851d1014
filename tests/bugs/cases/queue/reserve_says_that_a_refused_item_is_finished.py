"""A sampler runs `sample_one` of the recipe for staleness, as it is printed, on full nodes. When
that raises `Full`, it tries again, up to five times. No fault is injected. Looks for episodes for
which it returns, since `reserve` says that they are finished, though nothing was stored.
--control: the cluster keeps one copy, so no second copy refuses a put that its head has taken.
"""

import contextlib
import re
import time
import types
from pathlib import Path

import leasehold
from tests.bugs import rig

from ._full import EPISODE, full_cluster

blocks = re.findall(r"```python\n(.*?)```", Path("docs/guides/recipes.md").read_text(), re.DOTALL)
recipe = {}
exec(next(block for block in blocks if "def sample_one" in block), recipe)

cluster, policy = full_cluster(), types.SimpleNamespace(step=5)
queue, sampled = cluster.c.queue("q", max_items=100), set()
for name in (f"prompt-{number}" for number in range(40)):
    for _ in range(5):
        with contextlib.suppress(leasehold.Full):
            recipe["sample_one"](queue, name, policy, lambda: EPISODE)
            sampled.add(name)
            break

cluster.c.remove_prefix("other/")
time.sleep(1)
missing = sampled - {*queue.take(100, at_least=100, wait=2).names}
rig.verdict(
    bool(missing),
    f"sample_one returned for {len(sampled)} of 40 episodes, of which {len(missing)} are missing",
)
