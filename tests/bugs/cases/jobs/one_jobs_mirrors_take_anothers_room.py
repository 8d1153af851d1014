"""A job with a small limit begins as many mirrors as a node will take. Looks for another job that
is Full within its limit. --control begins one.
"""

import struct

from tests.bugs import rig
from tests.bugs.rig.raw import text

from ._secret import use_a_secret
from ._wire import JobConnection

FILL_MIRROR = 42

use_a_secret()
node = rig.Node(64, **rig.LEAN)
c = node.client()
greedy = JobConnection(node.address, c.create_job("a/", limit=rig.MiB))
other = node.client(secret=c.create_job("b/", limit=40 * rig.MiB))
for number in range(1 if rig.CONTROL else 300):
    piece = struct.pack("<7Q", number, 1, 0, 0, 256 * rig.KiB, 0, 0)
    status, _ = greedy.call(
        FILL_MIRROR, piece + struct.pack("<3I", 256 * rig.KiB, 0, 0) + text(b"x")
    )
    if status and number == 0:
        rig.setup_failed(f"the first mirror got status {status}")
refused = rig.fill(other, [f"b/{n}" for n in range(500)], bytes(64 * rig.KiB), batch=10, keep=True)
rig.verdict(refused, f"{refused} of the other job's 500 puts are refused")
