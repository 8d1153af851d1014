"""A node with its --segment on a disk is killed. The disk fails the pending writes, another program
syncs the file and its file system, and the pages leave the cache. Looks for removed keys that are
served after the next start. --control: that program syncs only the file.
"""

# marks: open

import subprocess

from tests.bugs import rig

from ._disk import Disk

disk = Disk()
node = rig.Node(16, segment=f"{disk.path}/segment", **rig.LEAN)
with node.client(transport="tcp") as client:
    keys = [*rig.keep_all(client, [f"old/{i}" for i in range(1000)], 200)]
    disk.write_back(node.segment)
    blocks = disk.blocks_of(node.segment, 0)
    client.remove_many(keys)
node.kill()
disk.fail(blocks)
if not disk.write_back(node.segment):
    rig.setup_failed("the disk took the writes")
disk.mend()
if not rig.CONTROL:
    subprocess.run(["sync", "--file-system", node.segment], capture_output=True, check=False)
disk.uncache(node.segment)
counts = rig.tally(node.start().client(timeout=3), dict.fromkeys(keys))
rig.verdict(counts["came back"], f"removed keys: {dict(counts)}")
