"""A prefix is rolled back 1,000 times, and the node restarts. Then ordinary puts go to that prefix,
with no fault. Looks for one that fails. --control rolls another prefix back.
"""

# marks: cores=4

import time

import leasehold
from tests.bugs import rig

node, folder = rig.Node(64, **rig.FEW_THREADS), rig.folder()
c, prefix = node.client(), "other/" if rig.CONTROL else "job/"
c.put(f"{prefix}key", b"value", keep=True)
c.save(prefix, folder)
for _ in range(1000):
    c.load(folder, replace=True)
node.stop()
node.start()
rig.say("loaded")
c, items, done, errors = node.client(), {f"job/{n}": b"x" for n in range(10_000)}, 0, []
end = time.monotonic() + 120
while done < 30_000_000 and len(errors) < 2 and time.monotonic() < end:
    results = c.put_many(items, return_exceptions=True)
    errors += [repr(each) for each in results if isinstance(each, leasehold.Error)]
    done += len(items)
rig.verdict(errors, f"{done} puts gave {errors}")
