"""Removes that a disk fails to write, of which another program is told in the node's place."""

import subprocess

from tests.bugs import rig

from ._disk import Disk


def lose_removes(*, takes_both_reports):
    """Gives the node, which has been killed, and the keys that it had removed."""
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
    if takes_both_reports:
        subprocess.run(["sync", "--file-system", node.segment], capture_output=True, check=False)
    disk.uncache(node.segment)
    return node, keys
