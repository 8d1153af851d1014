"""Both holders of a group are killed, fresh copies take as many kept keys again, and the holders
return. No node has room for both lots, or for a second copy. Looks for a get of a removed key that
fails. --control: the merge fits.
"""

from tests.bugs import rig

from ._merge_without_room import stop_merge

cluster = rig.Cluster(4, 16, **rig.LEAN)
_, removed = stop_merge(cluster, removes=10)
counts = rig.tally(cluster.client(timeout=3), dict.fromkeys(removed))
rig.allow_only(counts, "right", "Unavailable")
rig.verdict(counts["Unavailable"], f"gets of removed keys: {dict(counts)}")
