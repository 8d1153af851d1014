"""A reader has an array over a view, and ends its lease with `c.release(lease.token)` on the
lease's own client. The manual says that this acts as release() does, which keeps the lease until
the last array goes. The node frees the memory at once, and the array shows another object's bytes.
The control calls release().
"""

# marks: open

import numpy as np

from tests.bugs import rig

node = rig.Node(32, **rig.FEW_THREADS)
reader, writer = node.client(), node.client()
writer.put("shard", b"\1" * rig.MiB)
lease = reader.lease("shard")
array = np.frombuffer(lease.view(), np.uint8)
lease.release() if rig.CONTROL else reader.release(lease.token)
rig.churn(writer, 128)
seen = np.unique(array).tolist()
rig.verdict(
    seen != [1], f"an array of ones shows {seen}, and its lease has {lease.remaining:.0f} s left"
)
