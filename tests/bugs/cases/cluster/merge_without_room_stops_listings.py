"""Both holders of a group are killed, fresh copies take as many kept keys again, and the holders
return. No node has room for both lots. Looks for a listing that fails. --control: the merge fits.
"""

from tests.bugs import rig

from ._merge_without_room import stop_merge

cluster = rig.Cluster(4, 16, **rig.LEAN)
stored, _ = stop_merge(cluster)
listed = cluster.cli("ls", "group/")
keys = listed.stdout.split()
rig.verdict(
    listed.returncode or sorted(keys) != sorted(stored),
    f"ls exits {listed.returncode} with {len(keys)} keys: {listed.stderr.strip()}",
)
