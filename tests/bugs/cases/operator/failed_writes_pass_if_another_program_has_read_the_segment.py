"""A node with its --segment on a disk is killed. The disk fails the pending writes, and another
program takes the kernel's reports of that. The pages leave the cache, and a backup reads the old
ones in. The node starts again without what it had in /dev/shm. Looks for removed keys that are
served. --control: nothing reads the file.
"""

# marks: open

from pathlib import Path

from tests.bugs import rig

from ._lost_report import lose_removes

node, keys = lose_removes(takes_both_reports=True)
for witness in Path("/dev/shm").glob("leasehold-sums-*"):
    witness.unlink()
if not rig.CONTROL:
    with open(node.segment, "rb") as segment:
        while segment.read(rig.MiB):
            pass
counts = rig.tally(node.start().client(timeout=3), dict.fromkeys(keys))
rig.verdict(counts["came back"], f"removed keys: {dict(counts)}")
