"""Makes the archive of a release's cluster in the middle of an outage. See releases.py.

The two holders of partition 0 go down in turn, and then both of the nodes that stand in for them.
After each step, a job puts, overwrites, removes and reads whatever it can. So some partitions have
two layers of copies that are down, and a third chain above them. Stand-ins hold notes of reads of
objects that they lack. The last two nodes are killed.
Run it with that release's Python package too.
"""

import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import leasehold

from .conftest import Service, wait_for
from .releases import new_cluster, nodes_on, pack, records_in, wait_until_whole

NODES = tuple(f"node{number}" for number in range(6))  # In the order in which they go down.
TAG = "{3998}"  # Of partition 0.
KEYS = [f"kept/{number}{TAG * (number < 80)}" for number in range(600)]
COUNTED = [f"counted/{number}{TAG * (number < 40)}" for number in range(240)]
READS = 3
STEPS = [(1, signal.SIGKILL), (1, signal.SIGTERM), (2, signal.SIGTERM)]


class Job:
    def __init__(self, addresses: str) -> None:
        self._addresses = addresses
        self._random = random.Random(0)
        # What each key may hold. None stands for a miss, and a write in doubt adds a choice.
        self.allowed: dict[str, list[str | None]] = {key: [None] for key in KEYS}
        self.reads_left = dict.fromkeys(COUNTED, READS)
        with leasehold.Client(self._addresses) as client:
            client.put_many({key: key.encode() for key in COUNTED}, reads=READS, keep=True)

    def work(self, stage: int) -> None:
        share = 0.7 if stage == 0 else 0.3
        chosen = [key for key in KEYS if self._random.random() < share]
        removed = [key for key in chosen[::3] if self.allowed[key] != [None]]
        values = {key: f"{key} at {stage}" for key in chosen if key not in removed}
        read = [key for key in COUNTED if self.reads_left[key] and self._random.random() < 0.4]
        with leasehold.Client(self._addresses, timeout=4, transport="tcp") as client:
            encoded = {key: value.encode() for key, value in values.items()}
            results = client.put_many(encoded, keep=True, return_exceptions=True)
            results += client.remove_many(removed, return_exceptions=True)
            for key, result in zip([*values, *removed], results, strict=True):
                in_doubt = isinstance(result, leasehold.Error)
                self.allowed[key] = [*(self.allowed[key] if in_doubt else []), values.get(key)]
            doubts = [key for key in removed if len(self.allowed[key]) > 1]
            found = client.get_many(doubts, return_exceptions=True)
            self.allowed |= {k: [None] for k, got in zip(doubts, found, strict=True) if got is None}
            for key, got in zip(read, client.get_many(read, return_exceptions=True), strict=True):
                self.reads_left[key] -= got == key.encode()
            time.sleep(2)  # No figure shows that the other copies have heard of the reads.


def take_down(running: list[Service], copies: int, how: signal.Signals) -> list[Service]:
    with leasehold.Client(running[0].address) as client:
        placement = client.admin({"op": "placement"})
    addresses = [placement["members"][member] for member in placement["chains"][0][:copies]]
    chosen = [node for node in running if node.address in addresses]
    for node in chosen:
        node.process.send_signal(how)
    for node in chosen:
        node.process.wait()
        running.remove(node)

    def members_up() -> int:
        view = next(each["cluster"] for each in running[0].stats() if "cluster" in each)
        return sum(member["up"] for member in view["members"])

    wait_for(lambda: members_up() == len(running))
    return chosen


def make(archive: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, new_cluster() as url:
        folder, down = Path(name), []
        with nodes_on(folder, tuple("abcdef"), f"--etcd={url}") as nodes:
            wait_until_whole(nodes[0], len(NODES))
            job, running = Job(",".join(node.address for node in nodes)), [*nodes]
            job.work(0)
            for stage, (copies, how) in enumerate(STEPS, 1):
                down += take_down(running, copies, how)
                job.work(stage)
            for node in running:
                node.process.kill()
        for node, segment in zip(down + running, NODES, strict=True):
            node.log_path.with_suffix("").rename(folder / segment)
        facts = {"allowed": job.allowed, "reads_left": job.reads_left, "records": records_in(url)}
        pack(archive, folder, NODES, facts)


if __name__ == "__main__":
    make(sys.argv[1])
