"""A node with its --segment on a disk is killed. The disk fails the pending writes, and another
program takes the kernel's reports of that. The node starts again without what it had in /dev/shm.
Looks for removed keys that are served. --control: that is still there.
"""

from pathlib import Path

from tests.bugs import rig

from ._lost_report import lose_removes

node, keys = lose_removes(takes_both_reports=True)
if not rig.CONTROL:
    inode = Path(node.segment).stat().st_ino
    next(Path("/dev/shm").glob(f"leasehold-sums-*-{inode:x}")).unlink()
counts = rig.tally(node.start().client(timeout=3), dict.fromkeys(keys))
rig.verdict(counts["came back"], f"removed keys: {dict(counts)}")
