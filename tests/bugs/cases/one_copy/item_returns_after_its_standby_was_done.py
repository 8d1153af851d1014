"""A node stores unnamed items of one copy, and crashes before its answers arrive. The writer stores
standbys. After --rejoin-wait those are delivered and done. The node returns on its segment once
their receipts have gone, which takes ten minutes, so the nodes' clocks are stepped. Looks for
items that are done twice. --control: it returns while the receipts last.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

ITEMS = 8

rig.needs_root()
clock = rig.Clock()
cluster = rig.Cluster(
    3, 32, each=lambda i: {"clock": clock}, rejoin_wait="2s", lease_ttl="3s", **rig.LEAN
)
node, queue = cluster.nodes[0], cluster.c.queue("job/q", copies=1)
writer = cluster.client_on(0, transport="tcp").queue("job/q", copies=1)


def finish_all():
    done = []
    rig.until(lambda: not queue.stats()["taken"], 30, "the end of the unknown leases")
    while batch := queue.take(ITEMS, wait=2):
        values = [bytes(each) for each in batch.values]
        done += [value for value, freed in zip(values, batch.done(), strict=True) if freed]
    return done


def objects():
    return sum(each["objects"] for each in cluster.stats())


writer.put(b"first")
cluster.settle()
finish_all()
rig.nft(f"""table inet cut {{ chain in {{
    type filter hook input priority 0; tcp sport {node.port} meta length > 52 drop;
}}; }}""")
with ThreadPoolExecutor(ITEMS) as pool:
    puts = [pool.submit(writer.put, b"%d" % number) for number in range(ITEMS)]
    time.sleep(0.1)
    node.kill()
    rig.nft("flush ruleset")
    for put in puts:
        put.result()
if not cluster.until(lambda view: view["lost_single_partitions"]):
    rig.setup_failed("the wait did not end")
cluster.settle()
rig.until(lambda: not queue.stats()["standbys"], 30, "the standbys' turn")
first = finish_all()
if not objects():
    rig.setup_failed("no put needed a standby")
if not rig.CONTROL:
    clock.step(610)
    rig.until(lambda: not objects(), 40, "the end of the receipts")
    cluster.settle()

node.start()
cluster.settle()
again = finish_all()
rig.verdict(sorted(first + again) != [b"%d" % n for n in range(ITEMS)], f"{first}, then {again}")
