"""Three copies in three racks, and no writes. Two nodes of one set stop, and return on their
segments in the other order, 6 s apart. The first's return has the second's stand-in filled, though
the second is awaited. The stand-in evicts nearly all that it had, and the second is refilled whole.
--control: the nodes have no racks.
"""

# marks: open

import time

from tests.bugs import rig


def rack_of(number):
    return {} if rig.CONTROL else {"rack": f"r{number % 3}"}


cluster = rig.Cluster(6, 16, copies=3, each=rack_of, **rig.LEAN)
cluster.settle(quiet=2)
rig.fill(cluster.c, (f"k{i}" for i in range(7600)), bytes(4 * rig.KiB), batch=200)
chains = [tuple(chain) for chain in cluster.chains()]
first, second, third = max(set(chains), key=chains.count)
others = [node for node in cluster.nodes if node not in (first, second, third)]
before = sum(node.stats()["evictions"] for node in others)

for node in second, first:
    node.stop()
    time.sleep(0.5)
first.start()
time.sleep(6)
second.start()
cluster.settle(quiet=2)

sent = first.stats()["puts"] + second.stats()["puts"]
evicted = sum(node.stats()["evictions"] for node in others) - before
rig.verdict(
    sent or evicted,
    f"the two missed no write, and were sent {sent} objects; the other set evicted {evicted}",
)
