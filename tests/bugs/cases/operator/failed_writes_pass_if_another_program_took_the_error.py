"""A node with its --segment on a disk is killed. The disk fails the pending writes, another program
syncs the file and its file system, and the pages leave the cache. Looks for removed keys that are
served after the next start. --control: that program syncs only the file.
"""

from tests.bugs import rig

from ._lost_report import lose_removes

node, keys = lose_removes(takes_both_reports=not rig.CONTROL)
counts = rig.tally(node.start().client(timeout=3), dict.fromkeys(keys))
rig.verdict(counts["came back"], f"removed keys: {dict(counts)}")
