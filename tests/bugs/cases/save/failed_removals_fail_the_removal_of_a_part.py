"""Many removals of one prefix have failed on a full table, and each has left its marker. Looks for
a removal of a part of that prefix which raises. --control has one failed removal.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

listen = rig.free_address()
link = rig.Proxy(listen)
node = rig.Node(64, listen=listen, advertise=link.address, max_objects=8192, **rig.LEAN)
c = node.client(timeout=10)
c.put("job/part/key-0", b"x", keep=True)
if not rig.fill(c, (f"job/key-{n}" for n in range(40_000)), b"x", keep=True):
    rig.setup_failed("the table has room")


def try_to_remove(_):
    client = node.client(timeout=0.3, transport="tcp")
    with client, contextlib.suppress(leasehold.Unavailable):
        client.remove_prefix("job/")


link.on_request = lambda data: b"/key-" not in data
with ThreadPoolExecutor(32) as pool:
    [*pool.map(try_to_remove, range(1 if rig.CONTROL else 400))]
link.on_request = lambda data: True
try:
    removed = c.remove_prefix("job/part/")
except leasehold.Error as error:
    rig.verdict(True, f"its key is stored: {c.contains('job/part/key-0')}; it raised: {error}")
rig.verdict(removed != 1, f"it removed {removed}")
