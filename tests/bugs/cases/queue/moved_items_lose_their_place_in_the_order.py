"""Old items move to other nodes in a drain. Looks for takes that then pass them over for items of a
third of their age. --control drains no node.
"""

import time

from tests.bugs import rig

k = rig.Cluster(4, 32, suspect_after="1m", **rig.FEW_THREADS)
pair = k.chains()[0]
other = next(i for i, node in enumerate(k.nodes) if node not in pair)
k.client_on(k.nodes.index(pair[0])).queue("q").put_many([b"old"] * 20)
time.sleep(40)  # The age that is at stake.
k.client_on(other).queue("q").put_many([b"new"] * 20)
put_at = time.monotonic()
for node in () if rig.CONTROL else pair:
    k.cli("drain", node.address).check_returncode()
k.settle(quiet=2)
if time.monotonic() - put_at > 20:
    rig.setup_failed("the drains took too long")
batch = k.client_on(other).queue("q").take(10)
rig.verdict(
    b"old" not in batch.values, f"the take got {set(batch.values)}, 40 s after the old ones"
)
