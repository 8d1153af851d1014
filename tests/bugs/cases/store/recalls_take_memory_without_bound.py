"""A client sends five million Recall requests. The head of 16 MiB keeps 24 B for each, also after
that client has gone and the fences' 10 s have passed. --control: it sends as many Contains.
"""

import re
import struct
import time
from pathlib import Path

from tests.bugs import rig
from tests.bugs.rig import raw

from ._rings import Rings, frame

CONTAINS, RECALL = 8, 21


def own_mib(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) >> 10


cluster = rig.Cluster(2, 16, **rig.FEW_THREADS)
recall = raw.text(b"key") + struct.pack("<IQQQ", cluster.c.put("key", b"") >> 44, 7, 0, 0)
(head,) = (n for n in cluster.nodes if raw.Connection(n.address).call(RECALL, recall)[0] == 0)
request = frame(CONTAINS, raw.text(b"key") + bytes(22)) if rig.CONTROL else frame(RECALL, recall)
rings, before = Rings(head.address), own_mib(head)
for _ in range(500):
    rings.publish(request * 10_000)
    while not rings.is_read():
        pass
rings.socket.close()
time.sleep(12)
grown = own_mib(head) - before
rig.verdict(grown > 32, f"12 s after the client left, the node has grown by {grown} MiB")
