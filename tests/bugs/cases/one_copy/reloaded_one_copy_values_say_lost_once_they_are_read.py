"""A machine reboots, so its values with `copies=1` are lost, and the job is put back from its save.
The job then reads each `reads=1` value, and removes each kept one. Those keys must now miss. Looks
for reads that fail and say that the value was lost. --control restarts the node on its segment.
"""

# marks: open

from collections import Counter

import leasehold
from tests.bugs import rig

COUNT = 100

cluster = rig.Cluster(3, 32, **rig.LEAN)
c, folder, values = cluster.c, rig.folder(), [b"%d" % n for n in range(COUNT)]
counted, kept = [], []
for host in ("h0", "h1"):
    counted += c.put_many_under("job/rollouts/", values, reads=1, copies=1, near=host)
    kept += c.put_many_under("job/prompts/", values, keep=True, copies=1, near=host)
c.save("job/", folder)

node = cluster.nodes[0]
node.kill() if rig.CONTROL else node.lose()
node.start()
cluster.settle()
c.load(folder, replace=True)
if c.get_many(counted) != values * 2 or c.remove_many(kept) != [True] * len(kept):
    rig.setup_failed("the load did not bring every value back")

results = c.get_many(counted + kept, return_exceptions=True)
answers = Counter(each.reason if isinstance(each, leasehold.Error) else each for each in results)
code = cluster.cli("exists", kept[0]).returncode
rig.verdict(
    set(answers) != {None},
    f"keys that ended after the load read {dict(answers)}; `exists` exits {code}",
)
