"""A client holds 20 of 40 reads=1 objects. A second reader, which holds other reads=1 objects, gets
all 40 with a timeout of 0.5 s. Looks for the call taking many timeouts. There is no fault.
--control: the second reader holds nothing.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 16, lease_ttl="100s", **rig.LEAN)
keys, others = ([f"{name}/{i}" for i in range(40)] for name in ("wanted", "other"))
cluster.c.put_many(dict.fromkeys(keys + others, b"rollout"), reads=1)
held = cluster.client().lease_many(keys[::2])
reader = cluster.client(timeout=0.5)
own = [] if rig.CONTROL else reader.lease_many(others)
began = time.monotonic()
counts = rig.tally_results(reader.get_many(keys, return_exceptions=True))
took = time.monotonic() - began
rig.verdict(took > 3, f"a get with a timeout of 0.5 s took {took:.1f} s: {dict(counts)}")
