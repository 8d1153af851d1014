"""A process that called mlockall gets one key, and exits. Looks for a segment whose sparse parts
have all been given memory. --control does not lock.
"""

# marks: open

import os

from tests.bugs import rig

READER = """
import ctypes, leasehold, sys
MCL_FUTURE = 2
assert sys.argv[2] == "True" or ctypes.CDLL(None).mlockall(MCL_FUTURE) == 0
assert leasehold.Client(sys.argv[1]).get("key") == b"value"
"""

rig.needs_root()
node = rig.Node(256, **rig.FEW_THREADS)
node.client().put("key", b"value")
before = os.stat(node.segment).st_blocks * 512 // rig.MiB
code, output = rig.user_program(READER, node.address, rig.CONTROL)
if code != 0:
    rig.setup_failed(output)
after = os.stat(node.segment).st_blocks * 512 // rig.MiB
rig.verdict(after > 1.25 * before, f"the segment took {before} MiB, and now takes {after} MiB")
