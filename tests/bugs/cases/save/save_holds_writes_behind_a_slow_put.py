"""The link between two nodes carries 20 MB/s, so a put of 64 MiB takes 3 s. One writer puts such
values under a prefix, and another puts small ones. Nothing fails. Looks for a save that fails, or
that holds a small put for over 2 s longer than it takes with no save. --control does not save.
"""

# marks: open

import subprocess
import threading
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(2, 512, each=lambda i: {"group": 5000 + i}, **rig.FEW_THREADS)
ports = ", ".join(node.port for node in cluster.nodes)
for line in (
    "qdisc add dev lo root handle 1: htb",
    "class add dev lo parent 1: classid 1:1 htb rate 160mbit quantum 70000",
):
    subprocess.run(["tc", *line.split()], check=True)
rig.nft(
    "table inet slow { chain out { type filter hook output priority 0; "
    f"meta skgid 5000-5001 tcp dport {{ {ports} }} meta length > 2000 "
    'meta priority set "1:1"; }; }'
)
tag, waits = cluster.tags()(0, 1), {"large": [], "small": []}


def write(name, size):
    c, value = cluster.client(timeout=60), bytes(size)
    while True:
        began = time.monotonic()
        c.put(f"job/{tag}/{name}", value, keep=True)
        waits[name].append(time.monotonic() - began)
        time.sleep(0.01)


for each in ("large", 64 * rig.MiB), ("small", 10):
    threading.Thread(target=write, args=each, daemon=True).start()
time.sleep(11)
before = {name: round(max(each), 2) for name, each in waits.items()}
outcomes = []
for _ in range(0 if rig.CONTROL else 4):
    began = time.monotonic()
    try:
        cluster.c.save("job/", rig.folder())
        outcomes.append(round(time.monotonic() - began, 1))
    except leasehold.Error as error:
        outcomes.append(type(error).__name__)
    time.sleep(0.3)
time.sleep(5)
after = {name: round(max(each), 2) for name, each in waits.items()}
bug = "Unavailable" in outcomes or after["small"] > before["small"] + 2
rig.verdict(bug, f"longest puts: {before} s, then {after} s; saves: {outcomes}")
