"""One node is silent, with no failover. A head that waits for it is taken for silent too. A batch
fails keys that have no copy on the silent node: misses, if another thread's put has just timed out,
and puts that come after the stuck ones. --control has no stuck put.
"""

import threading

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(5, 32, **rig.LEAN)
a, head, silent = 0, 1, 3
tag = cluster.tags()
written = [] if rig.CONTROL else [f"written/{tag(head, silent)}"]
stuck = [f"stuck/{tag(other, silent)}" for other in (0, 1, 2, 4)]
misses = [f"miss/{tag(other, head)}" for other in (0, 2, 4)]
puts = [f"put/{tag(head, a)}/{i}" for i in range(2000)]
clients = [cluster.client(transport="tcp", timeout=3) for _ in range(8)]
for client in clients:
    client.get_many(misses + stuck)
cluster.etcd.kill()
cluster.nodes[silent].pause()
failed = {"gets": 0, "puts": 0}


def errors(results):
    return sum(isinstance(result, leasehold.Error) for result in results)


def put(client, keys):
    return client.put_many(dict.fromkeys(keys, b"value"), return_exceptions=True)


def get(client):
    results = client.get_many(misses + stuck, return_exceptions=True)
    failed["gets"] += errors(results[: len(misses)])


# By the end of this put, the others serve without etcd.
if not errors(put(clients.pop(), [f"first/{tag(head, silent)}"])):
    rig.setup_failed("a put needed no silent copy")
# Each client has its own order of asking the copies. The put must end just before the batch.
threads = [threading.Thread(target=put, args=(client, written)) for client in clients]
threads += [threading.Timer(0.06, get, [client]) for client in clients]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
failed["puts"] = errors(put(clients[0], written + puts)[len(written) :])
rig.verdict(any(failed.values()), f"failures on healthy partitions: {failed}")
