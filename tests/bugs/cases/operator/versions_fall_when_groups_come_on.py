"""After the steps of docs/guides/groups.md#if-groups-are-off, a tagged key's next version is lower
than its last. Same etcd, same segments.

One node has been restarted a few times, so partitions differ in their terms. --control uses keys
with no tag for the comparison.
"""

import time

from tests.bugs import rig

cluster = rig.upgraded_cluster("dfb6289")
nodes = cluster.nodes


def restart_all():
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.process.wait()
    time.sleep(2.5)
    for node in nodes:
        node.start(wait=False)
    for node in nodes:
        node.await_ready()
    return cluster.settle()["groups"]


if cluster.view()["groups"]:
    rig.setup_failed("groups are on already")
for _ in range(3):
    nodes[0].stop()
    nodes[0].start()
cluster.settle()
keys = [f"job/{i}" if rig.CONTROL else f"job/{{{i}}}/state" for i in range(1000)]
client = cluster.client()
before = [client.put(key, b"v") for key in keys]
client.remove_all()
time.sleep(1)
if not (restart_all()):
    rig.setup_failed("groups did not come on")
after = [client.put(key, b"v") for key in keys]
fell = [(k, a, b) for k, a, b in zip(keys, before, after, strict=False) if b <= a]
rig.verdict(bool(fell), f"versions fell for {len(fell)} of 1000 keys {fell[:1]}")
