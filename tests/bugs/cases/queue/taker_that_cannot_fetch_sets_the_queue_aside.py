"""A taker that is refused a fetch connection uses up the items' deliveries, and is told of no
error.

One node, at its --max-connections. A TCP taker has its control connection, and polls for 3 s.
Each read fails and counts as a delivery. Its takes come back empty, and items that nobody has
seen are set aside.
--out-of-files: the node has room, but the taker has run out of file descriptors.
--control: neither.
"""

import contextlib
import os
import resource
import sys
import time

import leasehold as lh
from tests.bugs import rig

node = rig.Node(64, max_connections="16", threads=2)
writer = lh.Client(node.address).queue("job/rollouts")
writer.put_many([bytes(10_000)] * 100)
taker = lh.Client(node.address, transport="tcp").queue("job/rollouts")
taker.stats()
others, files = [], []
if "--out-of-files" in sys.argv and not rig.CONTROL:
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    with contextlib.suppress(OSError):
        while True:
            files.append(os.dup(1))
while not rig.CONTROL and not files and len(others) < 20:
    others.append(lh.Client(node.address, transport="tcp", timeout=0.3))
    try:
        others[-1].contains("anything")
    except lh.Unavailable:
        break
began, takes, got, errors = time.monotonic(), 0, 0, 0
while time.monotonic() - began < 3:
    takes += 1
    try:
        with taker.take(32, wait=1) as batch:
            got += sum(batch.done())
    except lh.Error:
        errors += 1
for file in files:
    os.close(file)
for other in others:
    other.close()
aside = writer.stats()["set_aside"]
rig.say(f"{takes} takes gave {got} items and {errors} errors")
rig.verdict(
    aside != 0, f"{aside} of 100 items were set aside, though no caller was ever given them"
)
