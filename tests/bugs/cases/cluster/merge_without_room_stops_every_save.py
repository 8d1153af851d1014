"""A group's merge fits on no node, and every node is up. Looks for a save of an unrelated prefix
that fails. --control: the merge fits.
"""

# marks: open

import tempfile

from tests.bugs import rig

from ._merge_without_room import stop_merge

cluster = rig.Cluster(4, 16, **rig.LEAN)
rig.keep_all(cluster.c, [f"other/{i}" for i in range(100)], 100)
stop_merge(cluster)
with tempfile.TemporaryDirectory() as folder:
    saved = cluster.cli("save", "other/", folder)
rig.verdict(saved.returncode, f"save exits {saved.returncode}: {saved.stderr.strip()}")
