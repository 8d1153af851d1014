"""One node of two misses the end of a remove_prefix, which succeeds. The other reboots, and a new
run fills the prefix. Looks for its save being refused. --control: both hear of the end.
"""

import re

import leasehold
from tests.bugs import rig

# A LockPrefix: its prefix and id, and that it is a removal, ends, and has done all of its work.
END = re.compile(rb"job/.{8}\x01\x01\x01", re.DOTALL)

proxy = rig.Proxy(listen := rig.free_address())
settings = [{}, {"listen": listen, "advertise": proxy.address}]
cluster = rig.Cluster(2, 16, each=settings.__getitem__, **rig.LEAN)
c, keys = cluster.client(timeout=60, transport="tcp"), [f"job/{n:020}" for n in range(1000)]
rig.keep_all(c, keys, 64)
proxy.on_request = lambda data: rig.CONTROL or not END.search(data)
c.remove_prefix("job/")
cluster.nodes[0].lose()
cluster.nodes[0].start()
cluster.settle()
rig.keep_all(c, keys, 64)
try:
    rig.verdict(False, f"saved {c.save('job/', rig.folder())}")
except leasehold.InvalidArgument as error:
    rig.verdict(True, str(error))
