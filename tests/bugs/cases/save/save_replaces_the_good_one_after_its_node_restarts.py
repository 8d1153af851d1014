"""A lone node with no segment is killed and started again in the middle of a periodic save. Looks
for a save that succeeds, and leaves nothing in the folder's save. --control leaves the node alone.
"""

# marks: open

import leasehold
from tests.bugs import rig

node, folder = rig.Node(64, segment=None), rig.folder()
c = node.client()
values = rig.keep_all(c, [f"job/{n}" for n in range(2000)], 16 * rig.KiB)
c.save("job/", folder)
due = [] if rig.CONTROL else [1]


def crash(*_):
    if due and due.pop():
        node.kill()
        node.start()


try:
    saved = c.save("job/", folder, progress=crash)
except leasehold.Error as error:
    saved = repr(error)
other = rig.Node(64).client()
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
