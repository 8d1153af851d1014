"""A node is paused as `recover --empty` requests go to nodes at random. A loss follows, about which
nobody decides, and that node resumes. Looks for older copies that are erased with nobody's order.
--control restarts it instead.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(7, 16, rejoin_wait="10m", **rig.LEAN)
paused = cluster.nodes[-1]
operators = [cluster.client(timeout=60, transport="tcp") for _ in range(30)]
for each in operators:
    each.stats()
c = cluster.client(timeout=60)
rig.keep_all(c, [f"k{n}" for n in range(4000)], 64)
paused.pause()
with ThreadPoolExecutor(len(operators)) as threads:
    list(threads.map(lambda each: each.admin({"op": "recover", "empty": True}), operators))

chains = rig.until(cluster.chains, 60, "the placement")
number = next(n for n, chain in enumerate(chains) if paused not in chain and len(chain) == 2)
old = chains[number][0]
old.kill()
rig.until(lambda: old not in cluster.chains()[number], 60, "the failover")
rig.fill(c, (f"new{n}" for n in range(20_000)), b"x")
lost = rig.until(cluster.chains, 60, "the placement")[number]
for node in lost:
    node.lose()
for node in [*lost, old]:
    node.start(wait=False)


def waiting_with(up):
    """How many partitions wait for `recover`, once so many members are up."""
    view = cluster.view()
    return sum(each["up"] for each in view["members"]) == up and [view["partitions_to_recover"]]


rig.until(lambda: (waiting_with(6) or [0])[0], 60, "the loss")
if rig.CONTROL:
    paused.kill()
    paused.start(wait=False)
paused.resume()
rig.until(lambda: waiting_with(7), 60, "its return")
erased = cluster.until(lambda view: not view["partitions_to_recover"], 5)
rig.verdict(erased, str(cluster.brief()))
