"""A job is far under its limit. Plain keys of no job fill the nodes, and go on being put. A rolling
restart that waits for `ready` loses the job's objects. The control has no restart.
"""

# marks: open

import itertools
import threading
import time

from tests.bugs import rig

cluster = rig.Cluster(3, 192, **rig.LEAN)
c = cluster.c
c.create_job("job/", limit=32 * rig.MiB)
stored = {key: rig.padded(key, 1000) for key in (f"job/{n}" for n in range(2000))}
c.put_many(stored)
numbers, done = itertools.count(), threading.Event()


def put_other_keys():
    while not done.is_set():
        rig.fill(c, (f"other/{next(numbers)}" for _ in range(2000)), bytes(256))


writer = threading.Thread(target=put_other_keys)
writer.start()
rig.until(lambda: all(each["evictions"] for each in cluster.stats()), 60, "filling the nodes")
if rig.tally_results(map(c.contains, stored))["ok"] != len(stored):
    rig.setup_failed("the job lost objects before the restart")
for node in cluster.nodes:
    if not rig.CONTROL:
        node.stop()
        node.start()
    time.sleep(2)
done.set()
writer.join()
read = rig.tally(c, stored)
rig.verdict(read["right"] != len(stored), f"the job's keys read {dict(read)}")
