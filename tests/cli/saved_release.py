"""Makes the archive of a release's cluster and lone node, with a job and its save. See releases.py.

The job has keys, items of parts, and weights with deltas. Run it with that release's package too.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

import leasehold
from leasehold import weights

from .calm_release import COUNTED, fill_queue
from .conftest import PATIENCE
from .job_release import WEIGHTS
from .releases import NODES, new_cluster, nodes_on, pack, records_in, wait_until_whole

JOB = "job/"
SETTINGS = {"limit": 800 << 10, "idle_ttl": 3600, "shared_memory": True}
KEPT = [f"{JOB}kept/{number}" for number in range(8)]
QUEUE = f"{JOB}groups"
PARTS = {"tokens": b"1 2 3", "reward": b"0.5"}
STEPS = 4


def state_at(step: int) -> dict[str, np.ndarray]:
    weight = (np.arange(1 << 16) % 251).astype(np.uint16)
    weight[::100] += step
    return {"weight": weight}


def put_parts(client: leasehold.Client, item: str, *names: str) -> None:
    for name in names:
        client.queue(QUEUE).put(PARTS[name], item=item, part=name, parts=len(PARTS), step=7)


def run_job(client: leasehold.Client) -> list[int]:
    """Gives the version of each step's weights."""
    client.put_many({key: key.encode() for key in KEPT}, keep=True)
    for name, (reads, done) in COUNTED.items():
        client.put(key := JOB + name, key.encode(), reads=reads)
        assert all(client.get(key) for _ in range(done))
    fill_queue(client)
    put_parts(client, "done", *PARTS)
    assert client.queue(QUEUE).take(wait=PATIENCE).done() == [True]
    put_parts(client, "whole", *PARTS)
    put_parts(client, "unfinished", "tokens")
    return [weights.publish(client, WEIGHTS, state_at(n), step=n, deltas=8) for n in range(STEPS)]


def fill(address: str, save: Path | None = None) -> dict:
    with leasehold.Client(address) as operator:
        secret = operator.create_job(JOB, **SETTINGS)
    with leasehold.Client(address, secret=secret) as client:
        versions = run_job(client)
        if save:
            client.save(JOB, save)
    return {"secret": secret, "versions": versions}


def make(archive: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, new_cluster() as url:
        folder = Path(name)
        with nodes_on(folder, ("lone",)) as (node,):
            facts = {"lone": fill(node.address)}
        with nodes_on(folder, NODES, f"--etcd={url}") as nodes:
            wait_until_whole(nodes[0], len(NODES))
            facts["cluster"] = fill(nodes[0].address, folder / "save")
        pack(archive, folder, ("lone", *NODES, "save"), facts | {"records": records_in(url)})


if __name__ == "__main__":
    make(sys.argv[1])
