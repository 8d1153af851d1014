"""One node is away for a restart, and a consumer reads reads=1 objects. Then one other machine is
lost, and the first node returns on its segment. The consumed objects are delivered again, and no
loss is counted. Keys that were removed at the same time stay away. --control has the consumer look
each key up once more, since a miss leaves a tombstone on the stand-in and a last read does not.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.LEAN)
nodes, c = cluster.nodes, cluster.c
tag = cluster.tags()(0, 1)
rollouts = {f"rollout/{tag}/{i}": rig.padded(f"r{i}", 200) for i in range(200)}
unread = {f"unread/{tag}/{i}": rig.padded(f"u{i}", 200) for i in range(200)}
removed = {f"removed/{tag}/{i}": b"x" for i in range(200)}
c.put_many(rollouts | unread, reads=1)
c.put_many(removed, keep=True)

nodes[0].stop()
c.put(f"{tag}/after", b"the chain has two copies again")
with cluster.client(transport="tcp") as consumer:
    if consumer.get_many([*rollouts]) != [*rollouts.values()]:
        rig.setup_failed("the first reads failed")
    consumer.remove_many([*removed])
    if rig.CONTROL:
        consumer.contains_many([*rollouts])
time.sleep(2)

nodes[1].lose()
nodes[0].start(wait=False)
nodes[1].start(wait=False)
view = cluster.settle()
fresh = cluster.client()
again = rig.tally(fresh, dict.fromkeys(rollouts))
rig.say(
    "unread:",
    dict(rig.tally(fresh, unread)),
    "removed:",
    dict(rig.tally(fresh, dict.fromkeys(removed))),
)
rig.verdict(
    again["came back"],
    f"{again['came back']} of {len(rollouts)} consumed reads=1 objects were delivered again; "
    f"lost_partitions is {view['lost_partitions']}",
)
