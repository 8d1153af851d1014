"""A release that cannot leave for 60 s is dropped, though a long --lease-ttl has far to run.

A client by TCP reads a reads=1 object under a lease of 10 minutes. The node's port then refuses
connections for 63 s (nft), during which the client releases.
--control lifts the cut after 5 s.
"""

import time

from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(16, lease_ttl="10m")
c = node.client(transport="tcp")
c.put("rollout", bytes(MiB), reads=1)
lease = c.lease("rollout")
lease.read()
rig.nft(
    "table ip cut { chain out { type filter hook output priority 0; "
    f"tcp dport {node.port} reject with tcp reset; }}; }}"
)
lease.release()
time.sleep(5 if rig.CONTROL else 63)
rig.nft("delete table ip cut")
time.sleep(5)
c.contains("other")
leased, again = c.stats()[0]["leased_bytes"], c.get("rollout") is not None
rig.verdict(
    leased != 0 or again,
    f"5 s after the cut, {leased} bytes are still leased, and the object is "
    + ("delivered again" if again else "gone"),
)
