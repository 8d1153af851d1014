"""A node with its segment on a sound disk is killed, and starts again without what it had in
/dev/shm. Then the same, after its pages have left the cache. Looks for keys that are not served at
once the first time, or after `leasehold recover` the second.
"""

import subprocess
from pathlib import Path

from tests.bugs import rig

from ._disk import Disk

disk = Disk()
node = rig.Node(16, segment=f"{disk.path}/segment", **rig.LEAN)
with node.client(transport="tcp") as client:
    kept = rig.keep_all(client, [f"k/{i}" for i in range(2000)], 100)
right = []
for leaves_the_cache in False, True:
    node.kill()
    for witness in Path("/dev/shm").glob("leasehold-sums-*"):
        witness.unlink()
    if leaves_the_cache:
        disk.write_back(node.segment)
        disk.uncache(node.segment)
    node.start()
    if leaves_the_cache:
        subprocess.run([rig.BINARY, "recover", "-a", node.address], capture_output=True, check=True)
    with node.client(transport="tcp", timeout=3) as client:
        right.append(rig.tally(client, kept)["right"])
rig.verdict(right != [len(kept)] * 2, f"right: {right}")
