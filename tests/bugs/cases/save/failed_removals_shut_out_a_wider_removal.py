"""A node's table is full. Removals of 400 prefixes fail, over a link that breaks whenever it sends
removes, and each leaves a marker. The link then mends. Looks for a removal of them all that fails,
or leaves anything. --control has few fail.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

listen = rig.free_address()
link = rig.Proxy(listen)
node = rig.Node(64, listen=listen, advertise=link.address, max_objects=8192, **rig.LEAN)
c = node.client(timeout=5)
if not rig.fill(c, (f"job/{n % 400}/key-{n}" for n in range(40_000)), b"x", keep=True):
    rig.setup_failed("the table has room")


def try_to_remove(number):
    client = node.client(timeout=0.3, transport="tcp")
    with client, contextlib.suppress(leasehold.Unavailable):
        client.remove_prefix(f"job/{number}/")


def is_no_remove(data):
    return b"/key-" not in data


keys = c.stats()[0]["objects"]
link.on_request = is_no_remove
with ThreadPoolExecutor(32) as pool:
    for _ in range(10):
        [*pool.map(try_to_remove, range(8 if rig.CONTROL else 400))]
        if (markers := c.stats()[0]["objects"] - keys) == 256 or rig.CONTROL:
            break
    else:
        rig.setup_failed(f"only {markers} of the 256 slots for markers are taken")
link.on_request = lambda data: True
try:
    c.remove_prefix("job/")
except leasehold.Error as error:
    rig.verdict(True, f"with {markers} markers, remove_prefix raises: {error}")
left = c.stats()[0]["objects"]
rig.verdict(left, f"{markers} markers had been stored, and {left} objects are left")
