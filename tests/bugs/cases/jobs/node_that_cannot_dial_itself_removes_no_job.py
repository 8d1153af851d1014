"""A node advertises an address that it cannot reach itself, as behind a NAT. `remove_job` never
ends, and the prefix refuses puts for good. In the control the node can reach that address.
"""

# marks: open

import contextlib

import leasehold as lh
from tests.bugs import rig

listen = rig.free_address()
advertise = rig.Proxy(listen).address if rig.CONTROL else rig.free_address()
node = rig.Node(64, listen=listen, advertise=advertise, **rig.LEAN)
c = lh.Client(listen)
c.create_job("job/", limit=rig.MiB)
c.put("job/key", b"value", keep=True)
with contextlib.suppress(lh.Unavailable):
    c.remove_job("job/")
gone = rig.until(lambda: not c.jobs() and not c.contains("job/key"), 15)
rig.verdict(not gone, f"jobs left: {list(c.jobs())}; {node.tail(1)}")
