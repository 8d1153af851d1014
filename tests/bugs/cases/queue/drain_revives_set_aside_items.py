"""A drain or a join forgets the deliveries, so items that were set aside are delivered again.
--control: no drain.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, threads=2)
queue = cluster.client_on(0).queue("job/rollouts", max_deliveries=1)
for _ in range(20):
    queue.put(b"poison")
queue.take(20, at_least=20, wait=2).hand_back()
rig.until(lambda: queue.stats()["set_aside"] == 20, 10, "setting the items aside")
if not rig.CONTROL and cluster.cli("drain", cluster.nodes[0].address).returncode:
    rig.setup_failed("the drain failed")
time.sleep(2)
count = len(queue.take(20, at_least=20, wait=1))
rig.verdict(count != 0, f"{count} of 20 items that were set aside went to a plain take")
