"""A node receives 1 Mbit/s, and four threads put 64 KiB each. Its link is too slow for the pings
that would time it, and not dead. Looks for it to keep its place while puts wait for seconds.
"""

import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(6, 32, **rig.LEAN)
client, end = cluster.client(transport="tcp"), time.monotonic() + 15
port = cluster.nodes[3].port
for command in (
    "ip link set lo mtu 1500",
    "tc qdisc add dev lo root handle 1: htb",
    "tc class add dev lo parent 1: classid 1:1 htb rate 1mbit quantum 1500",
    f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
):
    subprocess.run(command.split(), check=True)


def write(thread):
    """Gives the time that went in puts of over a second."""
    waited = 0.0
    for number in itertools.count():
        if (began := time.monotonic()) > end:
            return waited
        rig.fill(client, [f"{thread}/{number % 100}"], bytes(64 * rig.KiB))
        waited += took if (took := time.monotonic() - began) > 1 else 0
        time.sleep(0.01)


with ThreadPoolExecutor(4) as pool:
    waited = sum(pool.map(write, range(4))) / 4
log = cluster.nodes[0].logged()
held_back = "is to head no partition" in log or "is down" in log
rig.verdict(waited > 8 and not held_back, f"each waited {waited:.1f} s; held back: {held_back}")
