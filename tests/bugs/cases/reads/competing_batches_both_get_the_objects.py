"""Batches ask for the same reads=1 objects, in opposite orders. Each holds some, and waits for the
others'. All must end with no error, and each object must reach one of them. --control has them ask
in turn.
"""

# marks: cores=2

import threading
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.LEAN)
clients = [cluster.client(transport="tcp", timeout=20) for _ in range(4)]
at_once = 1 if rig.CONTROL else len(clients)
together = threading.Barrier(at_once)


def read(client, keys):
    together.wait()
    return client.get_many(keys, return_exceptions=True)


wrong = []
for turn, count in enumerate([*[200] * 10, 5000, 5000]):
    keys = [f"{turn}/{i}" for i in range(count)]
    cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
    with ThreadPoolExecutor(at_once) as threads:
        got = [
            each for batch in threads.map(read, clients, [keys, keys[::-1]] * 2) for each in batch
        ]
    values, errors = got.count(b"rollout"), sum(isinstance(each, Exception) for each in got)
    if values != count or errors:
        wrong.append(f"{count} objects gave {values} values and {errors} errors")
rig.verdict(wrong, "; ".join(wrong) or "each object was delivered once")
