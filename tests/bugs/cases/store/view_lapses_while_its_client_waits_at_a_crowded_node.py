"""An open view is not renewed while its client waits for a key, if the node takes no new
connection.

A reader opens a view, and other clients use up --max-connections. The reader then waits for a key
for three TTLs, on a connection that stays sound. A put wants the view's memory. --control leaves
connections to spare.
"""

import contextlib
import threading

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

CONNECTIONS, VALUE = 64, b"v" * (10 * MiB)
node = rig.Node(16, lease_ttl="3s", max_connections=CONNECTIONS, **rig.FEW_THREADS)
reader, writer = node.client(transport="shm"), node.client()
writer.put("shard", VALUE)
lease = reader.lease("shard")
view = lease.view()

others = []
with contextlib.suppress(lh.Unavailable):
    for _ in range(CONNECTIONS // 2 if rig.CONTROL else 2 * CONNECTIONS):
        others.append(node.client(transport="tcp", timeout=0.3))
        others[-1].contains("anything")


def put():
    with contextlib.suppress(lh.Full):
        writer.put("next", bytes(len(VALUE)), wait=8)


threading.Thread(target=put, daemon=True).start()
reader.get("signal", wait=9)
changed = bytes(view) != VALUE
rig.verdict(
    changed or not lease.remaining,
    f"the open view {'has other bytes' if changed else 'is intact'}, "
    f"and {lease.remaining:.1f} s left",
)
