"""A job begins all the saves that a node will take. Looks for another job's save that fails.
--control begins one.
"""

import struct

import leasehold
from tests.bugs import rig
from tests.bugs.rig.raw import text

from ._secret import use_a_secret
from ._wire import JobConnection

SNAPSHOT, HOLD = 50, 0

use_a_secret()
node = rig.Node(64, **rig.LEAN)
secrets = {prefix: node.client().create_job(prefix, limit=rig.MiB) for prefix in ("a/", "b/")}
greedy = JobConnection(node.address, secrets["a/"])
for number in range(1 if rig.CONTROL else 100):
    status, _ = greedy.call(SNAPSHOT, text(b"a/") + struct.pack("<QBII", number + 1, HOLD, 0, 0))
    if status and number == 0:
        rig.setup_failed(f"the first save got status {status}")
try:
    node.client(secret=secrets["b/"], timeout=3).save("b/", rig.folder())
    node.client(timeout=3).save("of no job/", rig.folder())
except leasehold.Unavailable as error:
    rig.verdict(True, repr(error))
rig.verdict(False, "the others have saved")
