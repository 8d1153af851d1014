"""A job that holds nothing gets `Full` for values of a twentieth of its share while a node is
drained, and while it is taken back. In the control the same keys belong to no job.
"""

# marks: open

import itertools
import threading
import time
from collections import Counter

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(3, 512, repair_rate="16MiB", **rig.LEAN)
c = cluster.c
rig.keep_all(c, [f"ballast/{n}" for n in range(8000)], 32 * rig.KiB)
if not rig.CONTROL:
    c.create_job("job/", limit=30 * rig.MiB)
results, errors, done = Counter(), [], threading.Event()


def work():
    for n in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        try:
            c.put(f"job/{n}", bytes(rig.MiB), keep=True)
            c.remove(f"job/{n}")
            results["ok"] += 1
        except lh.Error as error:
            results[type(error).__name__] += 1
            errors.append(str(error))
        time.sleep(0.001)


worker = threading.Thread(target=work)
worker.start()
for words in ("drain",), ("drain", "--undo"):
    cluster.cli(*words, cluster.nodes[2].address).check_returncode()
    cluster.settle()
    rig.say(words, dict(results))
done.set()
worker.join()
rig.verdict(results["Full"] > 0, f"{dict(results)} {errors[:1]}")
