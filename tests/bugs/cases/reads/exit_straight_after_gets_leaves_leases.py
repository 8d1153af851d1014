"""A worker gets plain objects by TCP, and calls os._exit as soon as its last call has returned. Its
releases were held back for a later request, so the memory stays leased until the TTL ends.
--control closes the client first.
"""

import time

from tests.bugs import rig

WORKER = """
import os, sys
import leasehold

addresses, closes = sys.argv[1:]
client = leasehold.Client(addresses, transport="tcp", timeout=50)
for _ in range(50):
    assert all(client.get_many([f"rollout/{i}" for i in range(4)]))
if closes == "True":
    client.close()
os._exit(0)
"""


def leased():
    return sum(node["leased_bytes"] for node in cluster.c.stats())


# With one copy, a slow answer is never passed over, so every grant reaches the worker.
cluster = rig.Cluster(2, 32, **rig.LEAN, copies=1, lease_ttl="120s")
cluster.c.put_many({f"rollout/{i}": bytes(100_000) for i in range(4)})
code, said = rig.user_program(WORKER, cluster.addresses, rig.CONTROL)
assert code == 0, said
deadline = time.monotonic() + 15
while leased() and time.monotonic() < deadline:
    time.sleep(0.01)
rig.verdict(leased() > 0, f"{leased()} bytes are still leased")
