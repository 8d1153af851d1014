"""A get_many that one key holds up for a lease TTL loses the other keys' unread `reads=1` objects.

Default settings. Two of four nodes crash and come back on their segments 38 s later, so nothing
is lost by the fault itself. Meanwhile a trainer waits in get_many(rollouts, wait=60), and plain
puts keep the nodes full. --control has the same crash and the same puts, but calls get_many once
the nodes are back.
"""

# marks: cores=2

import threading
import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(4, 32, socket_dir="none", **rig.FEW_THREADS)
keys = [f"rollout/{i}" for i in range(200)]
cluster.c.put_many({key: key.encode() * 500 for key in keys}, reads=1)
stop, results = threading.Event(), []


def churn():
    client, n = cluster.client(), 0
    while not stop.wait(0.02):
        n += 1
        client.put_many(
            {f"cache/{n}/{i}": bytes(256 << 10) for i in range(4)}, return_exceptions=True
        )


def trainer():
    results.extend(
        cluster.client().get_many(keys, wait=60 if not rig.CONTROL else 1, return_exceptions=True)
    )


writer, reader = threading.Thread(target=churn), threading.Thread(target=trainer)
writer.start()
victims = cluster.nodes[:2]
for node in victims:
    node.kill()
time.sleep(2)
if not any(
    isinstance(r, lh.Error)
    for r in cluster.client(timeout=1).contains_many(keys, return_exceptions=True)
):
    stop.set()
    rig.setup_failed("no key has both of its copies on the two nodes")
if not rig.CONTROL:
    reader.start()
time.sleep(36)
for node in victims:
    node.start(wait=False)
for node in victims:
    node.await_ready()
if rig.CONTROL:
    reader.start()
reader.join()
stop.set()
writer.join()
if errors := [r for r in results if isinstance(r, lh.Error)]:
    rig.setup_failed(f"the batch failed: {errors[0]}")
lost = [
    key
    for key, got in zip(keys, results, strict=False)
    if got is None and not cluster.c.contains(key)
]
print("lost_partitions:", max(s["cluster"]["lost_partitions"] for s in cluster.stats()))
rig.verdict(
    lost,
    f"{len(lost)} of {len(keys)} acknowledged reads=1 objects are gone, "
    f"and nobody had been given them",
)
