"""A release that is handed to a stalled agent never goes another way, even while its client is
busy.

A client leases 16 objects through the agent. The agent is stopped with SIGSTOP, and the client
releases them. It then makes single calls, which use its own connections, for 10 s. The control
kills the agent instead.
"""

import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(6, 64, segment=None)
agent = rig.Agent("--threads", "1")
watcher = lh.Client(cluster.addresses)
c = lh.Client(cluster.addresses, transport="tcp", agent=agent.name)
keys = [f"shard/{i}" for i in range(16)]
watcher.put_many(dict.fromkeys(keys, bytes(1 << 20)))
if not all(node["agent"] for node in c.transports()):
    rig.setup_failed("the client does not use the agent")


def leased():
    return sum(node["leased_bytes"] for node in watcher.stats()) >> 20


leases = c.lease_many(keys)
# A slow lookup also turns to the other copy, and one of the two grants is then given back.
rig.until(lambda: leased() == 16, 20, "one lease for each object")
agent.kill() if rig.CONTROL else agent.pause()
time.sleep(0.05)
c.release_many(leases)
began = time.time()
while leased() and time.time() - began < 10:
    for key in keys:
        c.contains(key)
    time.sleep(0.1)
left = leased()
rig.verdict(
    left, f"{left} of 16 objects were still leased {time.time() - began:.1f} s after their release"
)
