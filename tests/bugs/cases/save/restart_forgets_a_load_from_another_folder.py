"""After a loss, a job is loaded from a second folder. Its nodes then restart on their segments.
Looks for a save to the first folder that is refused. --control has no restart.
"""

from tests.bugs import rig

cluster, first, second = rig.Cluster(2, 32, **rig.LEAN), rig.folder(), rig.folder()
rig.keep_all(cluster.c, [f"job/{i}" for i in range(100)], 200)
for folder in first, second:
    cluster.c.save("job/", folder)


def start_all():
    for node in [node.start(wait=False) for node in cluster.nodes]:
        node.await_ready()
    cluster.settle()


cluster.stop()
for node in cluster.nodes:
    node.lose()
start_all()
cluster.cli("load", second).check_returncode()
if not rig.CONTROL:
    cluster.stop()
    start_all()
saved = cluster.cli("save", "job/", first)
rig.verdict(saved.returncode, f"save exits {saved.returncode}: {saved.stderr.strip()}")
