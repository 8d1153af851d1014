"""A worker gets 100,000 reads=1 objects in one batch, and calls os._exit. The counts that its
connection had no room for are lost, and those objects are delivered again. --control closes the
client first.
"""

from tests.bugs import rig

WORKER = """
import os, sys
import leasehold

client = leasehold.Client(sys.argv[1], timeout=50)
assert all(client.get_many([f"rollout/{i}" for i in range(100_000)]))
if sys.argv[2] == "True":
    client.close()
os._exit(0)
"""

node = rig.Node(256, max_objects=200_000)
c = node.client(timeout=50)
keys = [f"rollout/{i}" for i in range(100_000)]
c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
code, said = rig.user_program(WORKER, node.address, rig.CONTROL)
assert code == 0, said
again = sum(c.contains_many(keys))
rig.verdict(again, f"{again} consumed objects are still there")
