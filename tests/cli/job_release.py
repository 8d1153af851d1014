"""Makes the archive of a release's cluster that was killed during a job. See releases.py.

It holds a queue with a batch in a taker's hands, a set of weights, and objects with reads left.
Run it with that release's Python package too.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import leasehold
from leasehold import weights

from .conftest import wait_for
from .releases import NODES, new_cluster, nodes_on, pack, records_in, wait_until_whole

QUEUE, WEIGHTS = "job/rollouts", "job/policy"
ITEMS = {step: f"rollout {step}".encode() for step in range(1, 13)}
STATE = {"bias": np.arange(7, dtype=np.int64), "weight": np.arange(600.0).reshape(20, 30)}
# Each key's `reads`, how many of them have counted, and how many leases are open at the kill.
COUNTED = {
    f"counted/{reads}-{done}-{held}": (reads, done, held)
    for reads in (1, 3)
    for done in range(reads)
    for held in (0, 1, 3)
}


def make(archive: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, new_cluster() as url:
        folder = Path(name)
        with nodes_on(folder, NODES, f"--etcd={url}") as nodes:
            wait_until_whole(nodes[0], len(NODES))
            client = leasehold.Client(nodes[0].address)
            queue = client.queue(QUEUE)
            queue.put(b"done before the kill")
            assert queue.take(wait=5).done() == [True]
            for step, item in ITEMS.items():
                queue.put(item, step=step)
            held = [queue.take(3, at_least=3, wait=5)]
            weights.publish(client, WEIGHTS, {"replaced": np.zeros(3)}, step=40)
            version = weights.publish(client, WEIGHTS, STATE, step=41, metadata={"loss": 0.5})
            for key, (reads, done, leases) in COUNTED.items():
                client.put(key, key.encode(), reads=reads)
                assert all(client.get(key) for _ in range(done))
                held += [client.lease(key) for _ in range(leases)]
            left = {key: reads - done for key, (reads, done, _) in COUNTED.items()}
            wait_for(lambda: {e.key: e.reads_left for e in client.scan("counted/")} == left)
            time.sleep(1)  # The listing shows one copy's counts, and the other hears of them later.
            for node in nodes:
                node.process.kill()
        pack(archive, folder, NODES, {"version": version, "records": records_in(url)})


if __name__ == "__main__":
    make(sys.argv[1])
