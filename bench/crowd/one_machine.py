"""Whether six nodes with a third of their time to spare get over a pause or a burst of clients.

    unshare --net --pid --mount-proc --kill-child sh -c 'ip link set lo up &&
      mount -t tmpfs tmpfs /dev/shm && .venv/bin/python -m bench.crowd.one_machine pause|burst WAIT'

880 clients each take from a queue every 2.4 s, with that WAIT, and now and then put and get. In a
burst they offer three times what the nodes can serve. The nodes share one core with a program that
takes the same part of every 2 ms, as a relay and a network do on a real machine. It needs four
idle cores, and fails unless the calls are back at 90% of their rate 10 s after the trouble.
"""

import mmap
import os
import random
import re
import sys
import threading
import time
from pathlib import Path
from typing import Any

import leasehold
from tests.bugs import rig

NODES, PROCESSES, EACH = 6, 11, 80
CLIENTS = PROCESSES * EACH
BUSY = 0.68  # Of what the nodes have, while all is calm.
SURE = 0.6  # If the nodes get less than this of their part, there is no verdict.
ROUND_MS = 2400  # Between a client's takes, on average.
# The shared counters have each client's calls and failures, and then the time between takes.
PACE = 2 * CLIENTS


def open_counters(path: str) -> memoryview:
    with open(path, "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("q")


def do_other_work(core: str, part: str) -> None:
    os.sched_setaffinity(0, {int(core)})
    while True:
        began = time.monotonic()
        while time.monotonic() < began + 0.002 * float(part):
            pass
        time.sleep(max(0.002 * (1 - float(part)) - 0.0001, 0))  # A sleep runs over by about that.


def run_client(addresses: str, counters: memoryview, me: int, wait: float) -> None:
    time.sleep(random.uniform(0, 5))
    client = leasehold.Client(addresses, transport="tcp")
    queue = client.queue("items")
    while True:
        due = time.monotonic() + counters[PACE] / 1000 * random.uniform(0.5, 1.5)
        try:
            if random.randrange(8) == 0:  # So a node gets about the share that one of 60 would.
                client.put(f"key{me}", bytes(2000), keep=True)
                client.get(f"key{random.randrange(CLIENTS)}")
                queue.put(b"item")
                counters[2 * me] += 3
            if batch := queue.take(8, wait=wait):
                batch.done()
            counters[2 * me] += 1
        except leasehold.Error:
            counters[2 * me + 1] += 1
        time.sleep(max(due - time.monotonic(), 0))


def run_clients(addresses: str, path: str, process: str, wait: str) -> None:
    counters = open_counters(path)
    os.nice(19)  # So that they cannot starve etcd.
    threading.stack_size(512 * rig.KiB)
    for me in range(int(process) * EACH, (int(process) + 1) * EACH):
        threading.Thread(target=run_client, args=(addresses, counters, me, float(wait))).start()
    rig.say("ready")


def threads_of(process: Any) -> list[int]:
    return [int(each.name) for each in Path(f"/proc/{process.pid}/task").iterdir()]


class Crowd:
    def __init__(self, wait: str) -> None:
        self._core, *rest = sorted(os.sched_getaffinity(0))
        self._share = 0.0
        cluster = rig.Cluster(NODES, 64, **rig.LEAN)
        self.nodes = cluster.nodes
        for thread in [0, *threads_of(cluster.etcd.process)]:
            os.sched_setaffinity(thread, rest)
        for thread in (each for node in self.nodes for each in threads_of(node.process)):
            os.sched_setaffinity(thread, {self._core})
            os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
        path = Path(rig.folder(), "counters")
        path.write_bytes(bytes(8 * (PACE + 1)))
        self.counters = open_counters(str(path))
        self.counters[PACE] = ROUND_MS
        started = [rig.role("clients", cluster.addresses, path, i, wait) for i in range(PROCESSES)]
        for each in started:
            rig.ready(each)
        time.sleep(9)
        share = self.watch("on a whole core", 4)["cores"] / BUSY
        if share > 0.95:
            rig.missed_moment(f"the calm load needs {share:.2f} of a core")
        rig.role("other work", self._core, 1 - share)
        self._share = share
        time.sleep(2)

    def _totals(self) -> dict[str, float]:
        lines = Path("/proc/net/snmp").read_text().splitlines()
        tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
        stats = [Path(f"/proc/{node.process.pid}/stat").read_text().split() for node in self.nodes]
        idle = re.findall(rf"cpu{self._core}( \d+){{4}}", Path("/proc/stat").read_text())[0]
        return {
            "idle": int(idle) / 100,
            "time": time.monotonic(),
            "calls": sum(self.counters[0:PACE:2]),
            "failures": sum(self.counters[1:PACE:2]),
            "dials": int(tcp["ActiveOpens"]),
            "cores": sum(int(each[13]) + int(each[14]) for each in stats) / 100,
        }

    def watch(self, label: str, seconds: float) -> dict[str, float]:
        """Gives the rates, each second."""
        before = self._totals()
        time.sleep(seconds)
        after = self._totals()
        rates = {k: (after[k] - before[k]) / (after["time"] - before["time"]) for k in after}
        files = max(len(os.listdir(f"/proc/{node.process.pid}/fd")) for node in self.nodes)
        figures = ", ".join(f"{rates[k]:.0f} {k}" for k in ("calls", "failures", "dials"))
        rig.say(f"{label}: {figures} a second, at most {files} files, {rates['idle']:.2f} idle")
        if rates["cores"] + rates["idle"] < SURE * self._share:
            rig.missed_moment("some other program took the nodes' core")
        return rates

    def marked_down(self, but: str) -> int:
        pattern = r"epoch (\d+): node \w+ at (\S+) is down"
        found = {each for node in self.nodes for each in re.findall(pattern, node.logged())}
        return sum(address != but for _, address in found)


def main() -> tuple[bool, str]:
    trouble, wait = sys.argv[1:]
    crowd = Crowd(wait)
    calm = crowd.watch("calm", 10)
    paused = crowd.nodes[3] if trouble == "pause" else None
    if paused:
        paused.pause()
        crowd.watch("paused", 10)
        paused.resume()
    else:
        crowd.counters[PACE] = int(ROUND_MS * BUSY / 3)
        for end in 20, 40, 60:
            crowd.watch(f"the burst, up to {end} s", 20)
        crowd.counters[PACE] = ROUND_MS
    crowd.watch("up to 10 s after", 10)
    share = crowd.watch("10 to 20 s after", 10)["calls"] / calm["calls"]
    down = crowd.marked_down(but=paused.address if paused else "")
    text = f"calls ran at {share:.0%} of calm, and running nodes were marked down {down} times"
    return share >= 0.9 and not down, text


if __name__ == "__main__":
    rig.run(main, {"other work": do_other_work, "clients": run_clients})
