"""A taker that cannot reach one node stops renewing its items on the healthy nodes, and a second
taker gets them.

Three nodes, one of which is cut off from the taker alone by nft. The taker holds 24 one-item
batches from h1 and 8 from h0. Only h1 is cut off. The renewer handles one batch at a time, and
waits 0.5 s to dial h1 for each of its batches.
--control: no cut. --default-ttl: with the 30 s lease TTL and 100 batches from h1 (about 60 s).
"""

import subprocess
import sys
import time

from tests.bugs import rig

rig.needs_root()

TTL, ON_CUT_NODE = (30, 100) if "--default-ttl" in sys.argv else (4, 24)
cluster = rig.Cluster(3, 64, lease_ttl=f"{TTL}s", threads=2)
healthy, cut = cluster.nodes[:2]
for host, count in ((1, ON_CUT_NODE), (0, 8)):
    cluster.client_on(host).queue("job/prompts").put_many([b"on h%d" % host] * count)
TAKER = """
import os, sys, leasehold
os.setgid(4242)  # So that nft can tell its sockets from the nodes'.
queue = leasehold.Client(sys.argv[1], transport="tcp").queue("job/prompts")
batches = [queue.take(1, wait=5) for _ in range(int(sys.argv[2]))]
print(sum(map(len, batches)), flush=True)
sys.stdin.read()
"""
taker = rig.spawn(
    sys.executable,
    "-c",
    TAKER,
    cluster.addresses,
    str(ON_CUT_NODE + 8),
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=None,
)
if taker.stdout.readline().strip() != b"%d" % (ON_CUT_NODE + 8):
    rig.setup_failed("the taker did not get its items")
if not rig.CONTROL:
    rig.nft(
        "table inet cut {\n chain out {\n type filter hook output priority 0;\n"
        f" meta skgid 4242 tcp dport {cut.port} drop\n }}\n}}\n"
    )
began, second, held = time.monotonic(), cluster.client_on(2).queue("job/prompts"), []
while time.monotonic() - began < TTL * 1.5 + 3:
    held.append(second.take(32, wait=0.5))
values = [value for batch in held for value in batch.values]
rig.say(
    "the first taker is",
    "alive" if taker.poll() is None else "dead",
    "; the second got",
    values.count(b"on h1"),
    "of the cut node's items",
)
rig.verdict(
    b"on h0" in values,
    f"{values.count(b'on h0')} of 8 items on a healthy node in reach went to a second taker",
)
