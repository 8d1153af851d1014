"""A function returns `lease.read()` from inside the lease's `with`, while the node is paused for
longer than a count waits. The `with` raises read_unconfirmed, whose `value` is None, so the
manual's recipe gives what looks like a miss. The count then lands, and nobody has the reads=1
value. The control reads with a get.
"""

import leasehold
from tests.bugs import rig


def pause(value):
    node.pause()
    return value


def read():
    if rig.CONTROL:
        return client.get_many(["key"], decode=pause)[0]
    with client.lease("key") as lease:
        return pause(lease.read())


node = rig.Node(32, **rig.LEAN)
client = node.client(timeout=2)
client.put("key", b"rollout", reads=1)
try:
    value = read()
except leasehold.Unavailable as error:
    if error.reason != "read_unconfirmed":
        raise
    value = error.value
node.resume()
other = node.client()
rig.until(lambda: not other.contains("key"), 5)
got = [value, other.get("key")]
rig.verdict(b"rollout" not in got, f"the recipe and the next reader got {got}")
