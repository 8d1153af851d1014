"""One rack of three loses its links to the other two. All nodes still reach etcd and the clients.
A single put sticks on a head in that rack. For it the editor takes out the sound nodes, one after
another, and leaves the rack in. They may not return, as they cannot reach it. Every put then fails
for as long as the cut lasts, though two whole racks reach each other.
--control: the rack is cut from etcd and the clients as well.
"""

import time

from tests.bugs import rig

from ._machines import Machines, cut

cluster = Machines(4, 32, each=lambda i: {"rack": "ab"[i % 2]}, **rig.LEAN)
sound = list(cluster.nodes)
rack = [cluster.add(rack="c"), cluster.add(rack="c")]  # So they are neighbours in the map.
cluster.settle(quiet=2)
if all(chain[0] is not rack[0] for chain in cluster.chains()):
    head = next(chain[0] for chain in cluster.chains() if rack[0] in chain)
    head.stop()  # It comes back as the tail.
    head.start()
    cluster.settle(quiet=2)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(900)], 100)
tail = next(chain[1] for chain in cluster.chains() if chain[0] is rack[0])
key = cluster.tags()(4, cluster.nodes.index(tail))
client = sound[0].client(transport="tcp", timeout=3)
rig.tally(client, stored)

others = ", ".join(node.ip for node in sound)
rules = f"ip saddr {{ {others} }} drop", f"ip daddr {{ {others} }} drop"
for node in rack:
    cut(node, *(("drop", "drop") if rig.CONTROL else rules))
rig.fill(client, [key], b"x")
time.sleep(20)

writer = cluster.client(transport="tcp")
puts = rig.tally_results(
    writer.put_many({f"p{i}": b"x" for i in range(300)}, return_exceptions=True)
)
gets = rig.tally(client, stored)
out = sorted(member["rack"] for member in cluster.view()["members"] if not member["up"])
rig.verdict(
    puts["ok"] < 300 or gets["right"] < len(stored),
    f"over 20 s into the cut of rack c: puts {dict(puts)}, gets {dict(gets)}; nodes out: {out}",
)
