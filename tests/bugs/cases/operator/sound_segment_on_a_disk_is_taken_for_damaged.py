"""A node with its segment on a sound disk is killed, and the file's pages are written and leave the
cache. Looks for keys that cannot be read after its restart.
"""

from tests.bugs import rig

from ._disk import Disk

disk = Disk()
node = rig.Node(16, segment=f"{disk.path}/segment", **rig.LEAN)
with node.client(transport="tcp") as client:
    kept = rig.keep_all(client, [f"k/{i}" for i in range(2000)], 100)
node.kill()
disk.write_back(node.segment)
disk.uncache(node.segment)
counts = rig.tally(node.start().client(timeout=3), kept)
rig.verdict(counts["right"] < len(kept), str(dict(counts)))
