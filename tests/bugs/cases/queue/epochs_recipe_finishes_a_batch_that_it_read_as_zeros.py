"""The recipe for epochs runs as it is printed, on the host of one of three nodes. During its first
minibatch that node is killed, and its segment is freed with `leasehold wipe`. Looks for a trainer
that reads other bytes than were put, while `done` raises nothing and frees the items.
--control leaves the node alone.
"""

import re
import subprocess
from pathlib import Path

import leasehold
from tests.bugs import rig

ITEMS = [bytes([number]) * 100_000 for number in range(1, 9)]

blocks = re.findall(r"```python\n(.*?)```", Path("docs/guides/recipes.md").read_text(), re.DOTALL)
recipe = {}
exec(next(block for block in blocks if "def train_for_epochs" in block), recipe)

cluster = rig.Cluster(3, 64, **rig.FEW_THREADS)
queue, own = cluster.client_on(0).queue("q"), cluster.nodes[0]
queue.put_many(ITEMS)
trained = []


def train(values):
    if not trained and not rig.CONTROL:
        own.kill()
        subprocess.run([rig.BINARY, "wipe", own.segment], check=True, capture_output=True)
    trained.extend(map(bytes, values))


try:
    recipe["train_for_epochs"](queue, len(ITEMS), 4, 1, train)
    outcome = "returned"
except leasehold.Error as error:
    outcome = f"raised {type(error).__name__}"
wrong = sum(value not in ITEMS for value in trained)
left = rig.until(queue.stats, 20, "the queue's figures")
left = left["ready"] + left["taken"]
rig.verdict(
    wrong > 0 and left < len(ITEMS),
    f"{wrong} of {len(trained)} items were read as other bytes; the recipe {outcome},"
    f" and {left} items are left",
)
