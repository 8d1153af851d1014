"""A trainer works through a lone node's queue while it is saved. Looks for a load on another lone
node that gives the items out of order. --control works after the save.
"""

# marks: open

import itertools
import time

from tests.bugs import rig

c, other, folder = rig.Node(64).client(), rig.Node(64).client(), rig.folder()
queue = c.queue("job/q")
for n in range(400):
    queue.put(b"%d" % n, step=n)
    time.sleep(0.01)


def train(*_):
    while batch := queue.take(50):
        batch.done()


c.save("job/", folder, progress=None if rig.CONTROL else train)
train()
other.load(folder)
time.sleep(1)
steps = []
while batch := other.queue("job/q").take(1):
    steps += batch.steps
    batch.done()
if len(steps) != 400:
    rig.missed_moment(f"the save has {len(steps)} items")
falls = sum(a > b for a, b in itertools.pairwise(steps))
rig.verdict(falls > 0, f"{falls} of 400 come after a younger one; the first are {steps[:8]}")
