"""A 0.1 cluster without --segment (the default) never gets groups after the upgrade, and the
documented remedy fails too.

It holds no key at all. The changelog's steps are followed, and then those of "If groups are
off". Its records in etcd are those of the release's archive.
"""

import time

from tests.bugs import rig

cluster = rig.upgraded_cluster("dfb6289", segments=False)
nodes = cluster.nodes

seen = [cluster.view()["groups"]]
if not seen[0]:  # The remedy.
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.process.wait()
    time.sleep(3)
    for node in nodes:
        node.start(wait=False)
    seen.append(cluster.settle()["groups"])
rig.verdict(not seen[0], f"groups after each start of every node: {seen}")
