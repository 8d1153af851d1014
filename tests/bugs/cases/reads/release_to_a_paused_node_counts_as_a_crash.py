"""Readers hold unread leases on reads=1 values when their node pauses for 3.7 s and is failed
over. Each makes another get, which meets the pause, and then gives its leases back in time. Those
releases reach the node too long after it wakes, so it counts the readers as crashed, and the
values are evicted unread. In the control the readers make no other call, and their releases wait
in the sockets.
"""

import threading
import time

from tests.bugs import rig

TTL, READERS, VALUE = 6, 12, b"r" * (32 * rig.KiB)

cluster = rig.Cluster(3, 16, lease_ttl=f"{TTL}s", **rig.FEW_THREADS)
node, nodes_of = cluster.nodes[1], cluster.locator()
keys = [key for n in range(200) if nodes_of(key := f"rollout/{{{n}}}")[0] is node][:READERS]
cluster.c.put_many(dict.fromkeys(keys, VALUE), reads=1)
clients = [cluster.client(timeout=2) for _ in keys]
leases = [client.lease(key) for client, key in zip(clients, keys, strict=True)]
in_time = []


def give_back(client, lease, key):
    if not rig.CONTROL:
        client.get_many([f"other/{key}"], return_exceptions=True)
    time.sleep(max(lease.remaining - 0.5, 0))
    if lease.remaining > 0 and lease.release():
        in_time.append(key)


time.sleep(TTL - 2.9)
node.pause()
for each in zip(clients, leases, keys, strict=True):
    threading.Thread(target=give_back, args=each).start()
time.sleep(3.7)
node.resume()
cluster.settle()
time.sleep(TTL + 3)
if not in_time:
    rig.missed_moment("no lease was released in time")
rig.squeeze(cluster.c)
lost = cluster.c.get_many(in_time).count(None)
rig.verdict(lost > 0, f"{lost} of {len(in_time)} values that were given back unread are gone")
