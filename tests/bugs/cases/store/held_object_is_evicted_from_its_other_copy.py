"""While an object has a holder, its other copy hears of few reads, and evicts it as if it were
cold.

Two nodes of 64 MiB. A reader on one host has a view of a plain shard, and gets it again after every
4 MiB that are put. Then that machine is lost, and returns empty. The shard was used last of all,
and should be on the other copy. --control has no view.
"""

import time

from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(2, 64, **rig.FEW_THREADS)
cluster.settle()
writer, reader = cluster.client(), cluster.client_on(0)
writer.put("shard", bytes(MiB))
if not rig.CONTROL:
    lease = reader.lease("shard")
    view = lease.view()
keys = [f"cold/{number}" for number in range(256)]
for first in range(0, len(keys), 4):
    writer.put_many(dict.fromkeys(keys[first : first + 4], bytes(MiB)))
    if reader.get("shard") is None:
        rig.setup_failed("the shard has gone from both copies")
    time.sleep(0.15)  # A hint takes up to 100 ms.

cluster.nodes[0].lose()
cluster.nodes[0].start()
cluster.settle()
there, older = writer.contains("shard"), sum(writer.contains_many(keys))
rig.verdict(
    not there, f"the last used object is {'there' if there else 'gone'}, beside {older} older ones"
)
