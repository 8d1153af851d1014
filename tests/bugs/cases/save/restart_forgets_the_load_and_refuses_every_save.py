"""After a loss, a job is loaded from its save, as the docs ask, and works on. The nodes are then
restarted in turn on their segments, which loses nothing. Every save to the folder is now refused,
and says to load again, which would undo that work. --control has no restart.
"""

from tests.bugs import rig

cluster, folder = rig.Cluster(3, 32, **rig.LEAN), rig.folder()
rig.keep_all(cluster.c, [f"job/{i}" for i in range(1000)], 200)
cluster.cli("save", "job/", folder).check_returncode()
cluster.cli("stop").check_returncode()
for node in cluster.nodes:
    node.lose()
    node.start(wait=False)
for node in cluster.nodes:
    node.await_ready()
cluster.settle()
cluster.cli("load", folder).check_returncode()
rig.keep_all(cluster.c, [f"job/new/{i}" for i in range(1000)], 200)
for node in [] if rig.CONTROL else cluster.nodes:
    node.stop()
    node.start()
saved = cluster.cli("save", "job/", folder)
rig.verdict(saved.returncode, f"save exits {saved.returncode}: {saved.stderr.strip()}")
