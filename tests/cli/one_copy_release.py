"""Makes the archive of a release's cluster and lone node, with placed keys, values of one copy,
packed arrays and queues with readers, and of their save. See releases.py.

One node of the cluster is down at the end, and has missed a removal. Run it with that release's
package too.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

import leasehold
from leasehold import tensors

from .conftest import PATIENCE, wait_for
from .releases import NODES, new_cluster, nodes_on, pack, records_in, wait_until_whole

JOB, REMOVED = "job/", "job/removed/"
VALUES = [b"value %d" % number for number in range(4)]
ROLLOUT = {"ids": np.arange(1024) % 1000, "mask": np.arange(1024) % 3 == 0}
ITEMS = [b"item %d" % number for number in range(4)]
COPIES = {"one": 1, "all": None}


def plain_queue(client: leasehold.Client, kind: str) -> leasehold.Queue:
    return client.queue(f"{JOB}{kind}/plain", copies=COPIES[kind])


def shared_queue(client: leasehold.Client, kind: str) -> leasehold.Queue:
    return client.queue(f"{JOB}{kind}/shared", readers=["reward", "train"], copies=COPIES[kind])


def put_near_each(client: leasehold.Client, prefix: str, **options) -> dict[str, str]:
    hosts = [each["host"] for each in client.stats()[0].get("cluster", {}).get("members", [])]
    keys = {}
    for host in hosts or [None]:
        placed = client.put_many_under(prefix, VALUES, near=host, **options)
        keys |= {key: value.decode() for key, value in zip(placed, VALUES, strict=True)}
    return keys


def fill_queues(client: leasehold.Client, kind: str) -> None:
    """Of the items with readers, one is done, one has its reward and one is new."""
    plain_queue(client, kind).put_many(ITEMS)
    shared = shared_queue(client, kind)
    for name in "done", "scored", "new":
        shared.put(name.encode(), item=name, part="tokens", step=3)
        if name != "new":
            batch = shared.take(reader="reward", wait=PATIENCE)
            assert batch.done(add={"reward": [b"0.5"]}) == [True]
        if name == "done":
            assert shared.take(reader="train", after=["reward"], wait=PATIENCE).done() == [True]


def fill(client: leasehold.Client) -> dict:
    facts: dict = {"kept": {}, "counted": {}, "packed": []}
    for kind, copies in COPIES.items():
        facts["kept"] |= put_near_each(client, f"{JOB}kept/", keep=True, copies=copies)
        facts["counted"] |= put_near_each(client, f"{JOB}counted/", reads=3, copies=copies)
        facts["packed"] += [
            tensors.put_under(client, f"{JOB}packed/", ROLLOUT, keep=True, copies=copies, pack=how)
            for how in ("ints", "lz4")
        ]
        fill_queues(client, kind)
    assert all(client.get_many(facts["counted"]))
    return facts


def make(archive: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, new_cluster() as url:
        folder = Path(name)
        with nodes_on(folder, ("lone",)) as (node,), leasehold.Client(node.address) as client:
            facts = {"lone": fill(client)}
        with (
            nodes_on(folder, NODES, f"--etcd={url}", "--host={name}") as nodes,
            leasehold.Client(nodes[0].address) as client,
        ):
            wait_until_whole(nodes[0], len(NODES))
            facts["cluster"] = fill(client)
            client.save(JOB, folder / "save")
            facts["removed"] = [*put_near_each(client, REMOVED, keep=True, copies=1)]
            nodes[2].process.kill()
            wait_for(lambda: nodes[0].figure("cluster")["single_partitions_unavailable"])
            assert client.remove_prefix(REMOVED) == 2 * len(VALUES)
            for node in nodes:
                node.process.kill()
        pack(archive, folder, ("lone", *NODES, "save"), facts | {"records": records_in(url)})


if __name__ == "__main__":
    make(sys.argv[1])
