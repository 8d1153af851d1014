"""Fetches of stamps that no object has use up the segment's file system, then kill the node.

The segment is on a tmpfs of 400 MiB, for --memory 256MiB. A client fetches one stamp from each
page of the sparse slot tables. Each makes the kernel allocate a page. Once none is left, a
LateFetch with such a stamp ends the node with SIGBUS.
--control sends as many requests, all for the stamp of a real grant.
"""

import os
import subprocess
import time

from tests.bugs import rig
from tests.bugs.rig import MiB, raw

folder = rig.folder()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", folder], check=True)


def free():
    return os.statvfs(folder).f_bavail * 4096 // MiB


node = rig.Node(256, segment=f"{folder}/segment")
node.client().put("value", bytes(MiB), keep=True)
stamp, extents = raw.Connection(node.address).lookup(b"value")
before = free()
# The tables follow the logs (18 MiB) and the arena, and are as large as the arena.
first = 274 * MiB
offsets = [stamp if rig.CONTROL else first + page * 4096 for page in range(256 * MiB // 4096)]
fetcher = raw.Connection(node.address, raw.FETCH_ROLE)
for i in range(0, len(offsets), 512):
    try:
        fetcher.fetch([(offset, 4) for offset in offsets[i : i + 512]])
    except OSError:
        break
rig.say(f"the file system had {before} MiB free, and has {free()} MiB")
try:
    status, _ = raw.Connection(node.address, raw.FETCH_ROLE).fetch(
        [*extents, (offsets[-1], 4)], raw.LATE_FETCH
    )
    rig.say("the LateFetch got status", status)
except OSError as error:
    rig.say("the LateFetch:", error)
time.sleep(1)
code, lost = node.process.poll(), before - free()
node.kill()
rig.verdict(
    code is not None or lost >= 16,
    f"fetches took {lost} MiB of the file system; the node "
    + ("still runs" if code is None else f"ended with signal {-code}"),
)
