"""One release has waited a whole `timeout` for a paused node. The next, of a lease that has
expired, does not wait for its own. --control leaves out the first.
"""
# marks: open

import time

from tests.bugs import rig

TIMEOUT = 6
node = rig.Node(16, lease_ttl="5s", **rig.LEAN)
client = node.client(transport="tcp", timeout=TIMEOUT)
client.put_many({"first": b"1", "second": b"2"}, reads=1)
first, second = client.lease_many(["first", "second"])
assert (first.read(), second.read()) == (b"1", b"2")
node.pause()
assert rig.CONTROL or not first.release()
rig.until(lambda: not second.remaining, 30, "the lease's expiry")
began = time.monotonic()
assert not second.release()
took = time.monotonic() - began
node.resume()
rig.verdict(took < TIMEOUT - 1, f"the release gave False after {took:.2f} s of {TIMEOUT}")
