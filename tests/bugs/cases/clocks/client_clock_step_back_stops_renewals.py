"""A reader's clock steps back by two TTLs, once. Its open view and its queue batch are no longer
renewed, so the node frees the view's bytes and gives the items to a second taker, while
`lease.remaining` says that all is well. The node's clock is true. --control: no step.
"""

import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

TTL = 3
node = rig.Node(32, lease_ttl=f"{TTL}s")
c, reader = lh.Client(node.address), rig.Remote()
c.put("shard", b"\x11" * MiB)
c.queue("q").put_many([b"item"] * 8)
if reader(
    f"c = lh.Client({node.address!r}); lease = c.lease('shard'); view = lease.view(); "
    "batch = c.queue('q').take(8); out = view.zero_copy, len(batch.keys)"
) != (True, 8):
    rig.setup_failed("no view, or no batch")
time.sleep(2 * TTL)  # Both renew themselves.
if not rig.CONTROL:
    reader.clock.step(-2 * TTL)
c.remove("shard")
time.sleep(TTL + 1.2)
second = len((batch := c.queue("q").take(8, wait=0.2)).keys)
rig.churn(c, 64)
wrong, left = reader("out = len(bytes(view)) - bytes(view).count(0x11), lease.remaining")
rig.say("view.check():", reader("view.check(); out = 'passes'"))
rig.verdict(
    wrong or second,
    f"{wrong} bytes of an open view were overwritten with {left:.1f} s of its lease left, "
    f"and {second} of 8 held items went to a second taker",
)
