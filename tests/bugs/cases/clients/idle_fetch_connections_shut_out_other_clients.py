"""A client never closes its idle fetch connections, and they count against --max-connections, so
one idle client can shut out all others.

The node allows 16 connections. One client reads by TCP on 32 threads at once, while the node pauses
for a moment, and then does nothing. Another tries to connect for 15 s.
--control reads on one thread.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(64, max_connections=16, **rig.LEAN)
idle = node.client(transport="tcp", timeout=3)
idle.put("value", bytes(MiB), keep=True)
leases = idle.lease_many(["value"] * 32)
with ThreadPoolExecutor(1 if rig.CONTROL else len(leases)) as pool:
    node.pause()
    reads = [pool.submit(lease.read) for lease in leases]
    time.sleep(0.3)
    node.resume()
rig.say("reads:", rig.tally_results(read.exception() or True for read in reads))
idle.release_many(leases)


def newcomer_reads():
    with node.client(transport="tcp", timeout=1) as client:
        return client.get("value")


served = rig.until(newcomer_reads, 15)
held = idle.stats()[0]["connections"]
rig.verdict(
    not served,
    f"another client was {'served' if served else 'refused for 15 s'}; {held} connections open",
)
