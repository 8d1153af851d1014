"""A worker reads reads=1 objects, their head crashes before the reads have counted, and it calls
os._exit as soon as its call has returned. The objects are delivered again. It is tried for each way
to read. --control closes the client first.
"""

from tests.bugs import rig

WORKER = """
import asyncio, os, signal, sys
import leasehold
from leasehold import aio

addresses, head, way, closes = sys.argv[1:]
keys = [f"{way}/{i}" for i in range(60)]
awaited = aio.AsyncClient(addresses, transport="tcp", timeout=50)
client = awaited.client

def crash(value=None):
    os.kill(int(head), signal.SIGKILL)
    return value

if way == "get":
    assert all(client.get_many(keys, decode=crash))
elif way == "await":
    assert all(asyncio.run(awaited.get_many(keys, decode=crash)))
else:
    leases = client.lease_many(keys)
    values = [lease.view() if way == "view" else lease.read() for lease in leases]
    crash()
    for lease in leases:
        lease.release()
    del values
if closes == "True":
    client.close()
os._exit(0)
"""

cluster = rig.Cluster(3, 32, **rig.LEAN)
node = cluster.nodes[0]
again = {}
for way in "get", "await", "lease", "view":
    keys = [f"{way}/{i}" for i in range(60)]
    cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
    code, said = rig.user_program(WORKER, cluster.addresses, node.process.pid, way, rig.CONTROL)
    assert code == 0, said
    again[way] = sum(cluster.c.contains_many(keys))
    node.kill()
    node.start()
    cluster.settle()
rig.verdict(any(again.values()), f"of 60 consumed objects, these are still there: {again}")
