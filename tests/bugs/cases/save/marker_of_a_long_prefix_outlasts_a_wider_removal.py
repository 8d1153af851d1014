"""A remove_prefix of a prefix of 1,000 bytes fails half-way. One of the prefix around it, which is
two bytes shorter, then finishes. Looks for a save that is still refused, or a marker that stays.
--control has short prefixes.
"""

# marks: open

import contextlib

import leasehold
from tests.bugs import rig

listen = rig.free_address()
link = rig.Proxy(listen)
node = rig.Node(64, listen=listen, advertise=link.address, **rig.LEAN)
outer = "x" * (10 if rig.CONTROL else 997) + "/"
inner, c = f"{outer}a/", node.client()
c.put(f"{inner}key", b"x", keep=True)
link.on_request = lambda data: b"a/key" not in data
with contextlib.suppress(leasehold.Unavailable):
    node.client(timeout=1, transport="tcp").remove_prefix(inner)
link.on_request = lambda data: True
if c.stats()[0]["objects"] != 2:
    rig.setup_failed("the removal has left no marker")
c.remove_prefix(outer)
left = c.stats()[0]["objects"]
c.put(f"{inner}new", b"x", keep=True)
try:
    c.save(inner, rig.folder())
except leasehold.InvalidArgument:
    rig.verdict(True, f"the save is refused, and {left} markers stay")
rig.verdict(left, f"{left} markers stay")
