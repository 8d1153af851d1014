"""Makes the archive of a release's cluster that was stopped after a job. See releases.py.

It holds a queue with items set aside, whole and sharded weights, and objects with reads left.
Run it with that release's Python package too.
"""

import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import leasehold
from leasehold import weights

from .conftest import PATIENCE, wait_for
from .job_release import ITEMS, QUEUE, STATE
from .releases import NODES, new_cluster, nodes_on, pack, records_in, wait_until_whole

DELIVERIES = 2
SET_ASIDE = [b"poison 0", b"poison 1"]
# Each key's `reads`, and how many of them have counted.
COUNTED = {f"counted/{reads}-{done}": (reads, done) for reads in (1, 3) for done in range(reads)}


def fill_queue(client: leasehold.Client) -> None:
    queue = client.queue(QUEUE, max_deliveries=DELIVERIES)
    queue.put(b"done")
    assert queue.take(wait=PATIENCE).done() == [True]
    for item in SET_ASIDE:
        queue.put(item)
        for _ in range(DELIVERIES):
            with queue.take(wait=PATIENCE) as batch:
                assert batch.values == [item]
    wait_for(lambda: queue.stats()["set_aside"] == len(SET_ASIDE))
    for step, item in ITEMS.items():
        queue.put(item, step=step)


def publish(client: leasehold.Client) -> dict[str, int]:
    """Gives each set's version."""

    def as_rank(rank: int) -> int:
        whole = STATE["weight"]
        part = weights.Shard(whole[:, 15 * rank : 15 * rank + 15], whole.shape, (0, 15 * rank))
        state = STATE | {"weight": part}
        return weights.publish(client, "sharded", state, step=41, rank=rank, world_size=2, run="1")

    with ThreadPoolExecutor() as pool:
        (sharded,) = set(pool.map(as_rank, range(2)))
    return {"whole": weights.publish(client, "whole", STATE, step=41), "sharded": sharded}


def make(archive: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, new_cluster() as url:
        folder = Path(name)
        with nodes_on(folder, NODES, f"--etcd={url}") as nodes:
            wait_until_whole(nodes[0], len(NODES))
            with leasehold.Client(nodes[0].address) as client:
                for key, (reads, done) in COUNTED.items():
                    client.put(key, key.encode(), reads=reads)
                    assert all(client.get(key) for _ in range(done))
                fill_queue(client)
                versions = publish(client)
        pack(archive, folder, NODES, {"versions": versions, "records": records_in(url)})


if __name__ == "__main__":
    make(sys.argv[1])
