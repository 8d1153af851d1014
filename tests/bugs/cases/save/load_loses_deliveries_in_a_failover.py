"""A save has only items that were set aside. The nodes' links are slow, and during a load one
of their machines loses power. Nobody takes meanwhile. Looks for a load that succeeds, and leaves
some items ready. --control has the same links, and no fault.
"""

# marks: open

import subprocess
import threading
import time

from tests.bugs import rig

COUNT = 3000
rig.needs_root()
c, folder = rig.Node(256).client(), rig.folder()
queue = c.queue("job/q", max_deliveries=1)
queue.put_many([b"%d" % n for n in range(COUNT)])
while batch := queue.take(1000, wait=0.2):
    batch.hand_back(failed=True)
rig.until(lambda: queue.stats()["set_aside"] == COUNT, 5, "setting all aside")
c.save("job/", folder)
cluster = rig.Cluster(3, 256, each=lambda i: {"group": 5000 + i}, lease_ttl="2s", **rig.LEAN)
loader, ports = cluster.client(timeout=30), ", ".join(node.port for node in cluster.nodes)


def set_rate(verb, rate):
    line = f"tc class {verb} dev lo parent 1: classid 1:1 htb rate {rate} quantum 70000"
    subprocess.run(line.split(), check=True)


subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"], check=True)
set_rate("add", "10gbit")
to_peers = "".join(
    f"meta skgid {5000 + i} tcp dport {{ {ports} }} ip dscp set {i + 1} "
    'meta length > 2000 meta priority set "1:1"; '
    for i in range(3)
)
rig.nft(f"table ip far {{ chain out {{ type filter hook output priority 0; {to_peers} }}; }}")


def lose_power(number):
    """What it has yet to deliver goes with it."""
    drop = f"type filter hook input priority 0; ip dscp {number + 1} drop;"
    rig.nft(f"table ip cut {{ chain in {{ {drop} }}; }}")
    cluster.nodes[number].lose()
    set_rate("change", "10gbit")
    subprocess.run(["ss", "-K", "state", "fin-wait-1"], capture_output=True, check=False)
    time.sleep(1.5)
    rig.nft("delete table ip cut")
    cluster.nodes[number].start()


def figures():
    stats = loader.queue("job/q", max_deliveries=1).stats()
    return stats if stats["taken"] == 0 else None


end, loads, stats = time.monotonic() + (15 if rig.CONTROL else 80), 0, {"set_aside": COUNT}
while time.monotonic() < end and stats["set_aside"] == COUNT:
    fault = threading.Thread(target=None if rig.CONTROL else lose_power, args=[loads % 3])

    def progress(done, _, fault=fault):
        if done > 0.55 and not fault.ident:
            fault.start()

    set_rate("change", "6mbit")
    loader.load(folder, replace=True, progress=progress)
    fault.join()
    cluster.settle(quiet=0.3)
    loads, stats = loads + 1, rig.until(figures, 30, "a quiet queue")
given = len(loader.queue("job/q", max_deliveries=1).take(1000, at_least=1000, wait=1).values)
figure = f"after load {loads}, {stats['set_aside']} of {COUNT} are set aside; a take got {given}"
rig.verdict(stats["set_aside"] != COUNT, figure)
