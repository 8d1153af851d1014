"""One node's /dev/shm is full. Two other nodes restart together on their segments. Their kept keys
stay Unavailable for good.

Every node is up, and its memory is 95% free. The keys were never on the full node.
--control leaves the file system with room. --long waits 5 minutes.
"""

import subprocess
import sys
import time

from tests.bugs import rig

small = rig.folder()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160M", "small", small], check=True)
cluster = rig.Cluster(
    4, 128, each=lambda i: {} if i else {"segment": f"{small}/segment"}, **rig.LEAN
)
nodes = cluster.nodes
client = cluster.client(timeout=2)
keys = [f"k{i}" for i in range(40000)]
stored = rig.keep_all(client, keys, 100)
if not rig.CONTROL:
    subprocess.call(f"cat /dev/zero > {small}/junk", shell=True, stderr=subprocess.DEVNULL)
more = [f"m{i}" for i in range(12000)]  # These use up the pages that its tables have.
client.put_many(dict.fromkeys(more, b"v"), keep=True, return_exceptions=True)

for pair in (1, 2), (2, 3), (1, 3):  # Not every pair shares partitions.
    for i in pair:
        nodes[i].process.terminate()
    for i in pair:
        nodes[i].process.wait()
    time.sleep(2)
    for i in pair:
        nodes[i].start(wait=False)
    time.sleep(1)
    if not cluster.settles(300 if "--long" in sys.argv else 45):
        break
rig.say(
    cluster.brief(),
    "ready:",
    [n.is_ready(0) for n in nodes],
    "free MiB:",
    [s["free_bytes"] >> 20 for s in client.stats()],
)
counts = rig.tally(client, {k: stored[k] for k in keys[:4000]})
rig.verdict(counts["right"] < 4000, f"of the first 4000 keys: {dict(counts)}")
