"""Times the return of a killed node that holds many objects, and counts what is sent to it."""

import argparse
import contextlib
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from failover import Cluster, wait_for

import leasehold

BATCH = 10_000
VALUE = bytes(64)


def put_keys(cluster: Cluster, keys: range) -> None:
    def put_batch(first: int) -> None:
        batch = {f"key{i}": VALUE for i in range(first, min(first + BATCH, keys.stop))}
        client.put_many(batch, keep=True)

    client = leasehold.Client(",".join(cluster.addresses), timeout=60)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(put_batch, keys[::BATCH]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--leasehold", default="build/leasehold")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--objects", type=int, default=1_000_000, help="on each node")
    parser.add_argument("--missed", type=int, default=100_000, help="puts while it is away")
    parser.add_argument("--away", type=float, default=5, help="seconds, at least")
    parser.add_argument("--logs", type=Path, default=Path("build/restart"))
    arguments = parser.parse_args()
    arguments.logs.mkdir(parents=True, exist_ok=True)
    keys = arguments.objects * arguments.nodes // 2
    room = 2 * arguments.objects + arguments.missed
    flags = f"--memory {room * len(VALUE)} --max-objects {room}"
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        cluster = Cluster(arguments.leasehold, arguments.nodes, folder, arguments.logs, flags)
        for server in cluster.etcd + cluster.nodes:
            stack.callback(server.stop)
        wait_for(cluster.whole)
        put_keys(cluster, range(keys))
        cluster.nodes[0].stop()
        back_at = time.monotonic() + arguments.away
        put_keys(cluster, range(arguments.missed))
        time.sleep(max(back_at - time.monotonic(), 0))
        cluster.nodes[0].start()
        wait_for(lambda: len(cluster.views()) == arguments.nodes)
        returned = time.monotonic()
        wait_for(cluster.whole, 600)
        took = time.monotonic() - returned
        sent = sum(node["repair_objects"] for node in cluster.client.stats())
        print(f"whole {took:.1f} s after its return; repair sent {sent:,} objects")


if __name__ == "__main__":
    main()
