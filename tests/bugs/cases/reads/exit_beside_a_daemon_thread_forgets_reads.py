"""A consumer releases reads=1 objects whose head has just crashed, and its program ends. A daemon
thread refers to its client, which is therefore never closed, and the objects are delivered again.
--control starts no thread.
"""

from tests.bugs import rig

CONSUMER = """
import os, signal, sys, threading
import leasehold

client = leasehold.Client(sys.argv[1])
if sys.argv[3] == "False":
    threading.Thread(target=lambda held=client: threading.Event().wait(), daemon=True).start()
leases = client.lease_many([f"rollout/{i}" for i in range(200)])
assert all(lease.read() for lease in leases)
os.kill(int(sys.argv[2]), signal.SIGKILL)
client.release_many(leases)
"""

cluster = rig.Cluster(3, 32, **rig.LEAN)
keys = [f"rollout/{i}" for i in range(200)]
cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
code, said = rig.user_program(
    CONSUMER, cluster.addresses, cluster.nodes[0].process.pid, rig.CONTROL
)
assert code == 0, said
again = sum(each is not None for each in cluster.c.get_many(keys))
rig.verdict(again, f"{again} of 200 consumed objects were delivered again")
