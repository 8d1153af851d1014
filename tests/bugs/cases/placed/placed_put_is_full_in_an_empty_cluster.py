"""Three empty nodes of 256 MiB have links of 300 Mbit/s, and no fault. A put_under of 160 MiB gives
up on its chain while the head is still passing the value on. Every other chain has one of those two
nodes, where its own first attempt holds the room, so it ends as Full. In the control the value has
a name, and is stored in 4.5 s.
"""

# marks: open

import subprocess
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(
    3, 256, each=lambda i: {"socket_dir": "none" if i else "/dev/shm"}, **rig.FEW_THREADS
)
writer, tag = cluster.client_on(0, timeout=30), cluster.tags()(0, 1)
commands = ["qdisc add dev lo root handle 1: htb"]
for number, node in enumerate(cluster.nodes, 1):
    commands += [
        f"class add dev lo parent 1: classid 1:{number} htb rate 300mbit quantum 65536",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {node.port} 0xffff"
        f" flowid 1:{number}",
    ]
for command in commands:
    subprocess.run(["tc", *command.split()], check=True)
for _ in range(100):  # A new client is more patient.
    writer.remove(writer.put_under("small/", b"x"))

value, began, error = bytes(160 * rig.MiB), time.monotonic(), None
try:
    if rig.CONTROL:
        writer.put(f"shard/{tag}", value, keep=True)
    else:
        writer.put_under("shard/", value, keep=True)
except leasehold.Error as raised:
    error = raised
rig.verdict(error, f"after {time.monotonic() - began:.1f} s: {repr(error) if error else 'stored'}")
