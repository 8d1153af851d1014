"""Two ranks each call `load(replace=True)` at their start. Looks for both to succeed, with a queue
that is not the save's. --control runs them in turn.
"""

# marks: open

from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

node, folder = rig.Node(256), rig.folder()
c = node.client()
c.queue("job/q").put_many([b"%d" % n for n in range(20000)])
c.save("job/", folder)


def load(_):
    try:
        return bool(node.client().load(folder, replace=True))
    except leasehold.InvalidArgument:
        return False


with ThreadPoolExecutor(1 if rig.CONTROL else 2) as pool:
    succeeded = sum(pool.map(load, range(2)))
ready = c.queue("job/q").stats()["ready"]
rig.verdict(ready != 20000, f"{ready} items for 20000, after {succeeded} loads succeeded")
