"""A group's merge fits on no node, and every node is up. Looks for a failed save of another prefix
that has one key in the group's partition, as any large one has. --control: the merge fits.
"""

# marks: open

from tests.bugs import rig

from ._merge_without_room import stop_merge

cluster = rig.Cluster(4, 16, **rig.LEAN)
rig.keep_all(cluster.c, [f"other/{cluster.tags()(2, 3)}"], 100)
stop_merge(cluster)
saved = cluster.cli("save", "other/", rig.folder())
rig.verdict(saved.returncode, f"save exits {saved.returncode}: {saved.stderr.strip()}")
