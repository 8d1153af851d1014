"""A read under a lease from before its node was wiped ends the reader with SIGBUS.

A node of 256 MiB runs in a /dev/shm of 320 MiB. A reader on its host leases 100 MiB, and has no
view. The node is stopped, wiped and started. The read should raise LeaseInvalid. --control does not
wipe.
"""

import subprocess
import sys

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB


def reader(address):
    lease = lh.Client(address, transport="shm").lease("shard")
    rig.say("ready")
    sys.stdin.readline()
    try:
        lease.read()
    except lh.LeaseInvalid:
        rig.say("LeaseInvalid")


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=320m", "tmpfs", "/dev/shm"], check=True)
    node = rig.Node(256, **rig.FEW_THREADS)
    node.client().put("shard", bytes(100 * MiB))
    process = rig.role("reader", node.address)
    rig.ready(process)
    node.stop()
    if not rig.CONTROL:
        subprocess.run([rig.BINARY, "wipe", node.segment], check=True)
    node.start()
    rig.tell(process)
    said, code = rig.hear(process, 20), process.wait(20)
    return code == 0 and "LeaseInvalid" in said, f"the reader said {said!r}, and ended with {code}"


rig.run(main, {"reader": reader})
