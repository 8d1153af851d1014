"""The last copy answers a put, and its machine reboots while the head's links to its peers stall
for 3 s. The head has the put staged, and a listing shows no staged put. So a listing that is not
partial leaves out an acknowledged, kept key, which later reads. --control: the links do not stall.
"""

# marks: open

import threading
import time

from tests.bugs import rig

GROUP = 5000

rig.needs_root()
cluster = rig.Cluster(3, 32, each=lambda i: {"group": GROUP + i}, **rig.LEAN)
spare = next(node for node in cluster.nodes if node.stats()["cluster"]["editor"])
head, tail = next(chain for chain in cluster.chains() if spare not in chain)
tag = cluster.tags()(cluster.nodes.index(head), cluster.nodes.index(tail))
client = cluster.client(transport="tcp", timeout=30)
rig.until(lambda: all(node["transport"] for node in client.transports()), 60, "connecting")
client.put(f"{tag}first", b"value", keep=True)

threading.Timer(3, rig.nft, ["flush ruleset"]).start()
if not rig.CONTROL:
    rig.drop_replies(tail, head.process.pid)
client.put(f"{tag}second", b"value", keep=True)
if not rig.CONTROL:
    rig.nft(
        "table inet stall { chain out { type filter hook output priority 0; meta skgid "
        f"{head.group} tcp dport {{ {tail.port}, {spare.port} }} tcp flags psh drop; }}; }}"
    )
tail.lose()
tail.start(wait=False)

whole, end = [], time.monotonic() + 5
while time.monotonic() < end:
    if not (page := client.list(tag)).partial:
        whole.append(len(page.objects))
    time.sleep(0.05)
short, later = sum(count < 2 for count in whole), client.get(f"{tag}second")
rig.verdict(short, f"{short} of {len(whole)} whole listings left out a key that then read {later}")
