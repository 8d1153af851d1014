"""A backlog in one group fills a pair while another node is drained, so a move to that pair is
refused. The backlog is then consumed. One of the pair is paused for 3 s, and misses no write. It
gets none of its partitions back: they are copied to the others, which evict for them, and it is
left empty. --control has no backlog during the drain.
"""

# marks: open

import time

from tests.bugs import rig

SIZE = 16_000
cluster = rig.Cluster(7, 32, **rig.LEAN)
c, chains = cluster.c, cluster.chains()
head, tail = max(chains, key=chains.count)
tag = cluster.tags()(*map(cluster.nodes.index, (head, tail)))
rig.fill(c, [f"kept/{i}" for i in range(4000)], bytes(500), keep=True)

backlog = [f"rollout/{tag}/{i}" for i in range(0 if rig.CONTROL else 1900)]
if rig.fill(c, backlog, bytes(SIZE), batch=50, reads=1):
    rig.setup_failed("the backlog did not fit")
leaving = next(node for node in cluster.nodes if node not in (head, tail))
if (drained := cluster.cli("drain", leaving.address)).returncode:
    rig.setup_failed(drained.stderr)
c.get_many(backlog)
cluster.settle()

plain = {f"plain/{i}": bytes(SIZE) for i in range(5700)}
rig.fill(c, plain, bytes(SIZE), batch=200)
before, held = rig.tally(c, plain), head.stats()["objects"]
sent = -sum(each["repair_objects"] for each in cluster.stats())

head.pause()
time.sleep(3)
head.resume()
time.sleep(8)

sent += sum(each["repair_objects"] for each in cluster.stats())
lost = before["right"] - rig.tally(c, plain)["right"]
rig.verdict(
    sent > held / 2,
    f"it missed no write, and holds {head.stats()['objects']} of its {held} objects; "
    f"{sent} were copied, and {lost} of {before['right']} plain objects are gone",
)
