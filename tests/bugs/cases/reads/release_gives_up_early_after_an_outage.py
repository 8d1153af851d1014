"""One release has waited a whole `timeout` for a paused node. The next, of a lease that is still in
force, does not wait for the node, which wakes within it. --control leaves out the first.
"""

import threading

from tests.bugs import rig

node = rig.Node(16, lease_ttl="120s", **rig.LEAN)
client = node.client(transport="tcp", timeout=5)
client.put_many({"first": b"1", "second": b"2"}, reads=1)
first, second = client.lease_many(["first", "second"])
assert (first.read(), second.read()) == (b"1", b"2")
node.pause()
assert rig.CONTROL or not first.release()
threading.Timer(1, node.resume).start()
counted = second.release()
rig.verdict(not counted, f"the node woke after 1 s of 5, and the release gave {counted}")
