"""Two clients of a job each put a large value at once. Either would fit its limit. Both are `Full`,
and the job's plain objects have been evicted for nothing. In the control they take turns.
"""

# marks: open

import threading
from concurrent.futures import ThreadPoolExecutor

import leasehold as lh
from tests.bugs import rig

LARGE = bytes(10 * rig.MiB)

cluster = rig.Cluster(2, 256, **rig.FEW_THREADS)
secret = cluster.c.create_job("job/", limit=16 * rig.MiB)
clients = [cluster.client(secret=secret) for _ in range(2)]
plain = {key: rig.padded(key, 128 * rig.KiB) for key in (f"job/{n}" for n in range(120))}
writers = 1 if rig.CONTROL else 2
pool, together = ThreadPoolExecutor(writers), threading.Barrier(writers)


def put(client, key):
    together.wait()
    try:
        return client.put(key, LARGE, keep=True)
    except lh.Full:
        return None


lost = []
for round_ in range(1500):
    clients[0].put_many(plain)
    if not any(list(pool.map(put, clients, (f"job/large/{round_}/{n}" for n in range(2))))):
        lost += [missing] if (missing := rig.tally(clients[0], plain)["missing"]) else []
    cluster.c.remove_prefix("job/")
    if len(lost) == 3:
        break
rig.verdict(lost, f"in {round_ + 1} rounds, keys of 120 lost when both puts were refused: {lost}")
