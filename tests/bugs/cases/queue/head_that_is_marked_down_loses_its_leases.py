"""A taker holds 50 items. Their head is paused until it is marked down, and then runs on. The new
head gives the same items to a second taker. --control: no pause.
"""

import time

from tests.bugs import rig


def members_up():
    return sum(member["up"] for member in cluster.nodes[1].stats()["cluster"]["members"])


cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
queue = cluster.client_on(0).queue("job/rollouts")
for number in range(50):
    queue.put(b"%d" % number)
held = queue.take(50, at_least=50, wait=5)
if len(held.values) != 50:
    rig.setup_failed("the first taker did not get the items")
time.sleep(0.5)
if not rig.CONTROL:
    cluster.nodes[0].pause()
    if not rig.until(lambda: members_up() == 2, 10):
        rig.setup_failed("the head was not marked down")
    time.sleep(1)
    cluster.nodes[0].resume()
stolen = cluster.client_on(1).queue("job/rollouts").take(50, at_least=50, wait=3).values
rig.verdict(stolen, f"a second taker got {len(stolen)} of the 50 items that a live one holds")
