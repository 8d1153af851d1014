"""A job saves `job/` to one folder, and its weights `job/policy` to another. Every machine reboots.
The weights are loaded first, and the periodic save of `job/` then replaces the only good save,
though that prefix has not been loaded. --control publishes the weights instead of loading them.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.LEAN)
whole, part, model = rig.folder(), rig.folder(), f"{rig.folder()}/model"
with open(model, "wb") as file:
    file.write(bytes(rig.MiB))
stored = rig.keep_all(cluster.c, [f"job/replay/{i}" for i in range(2000)], 1000)
cluster.cli("weights", "publish", "job/policy", model).check_returncode()
cluster.cli("save", "job/", whole).check_returncode()
cluster.cli("save", "job/policy", part).check_returncode()

cluster.cli("stop").check_returncode()
for node in cluster.nodes:
    node.lose()
for node in cluster.nodes:
    node.start(wait=False)
for node in cluster.nodes:
    node.await_ready()
cluster.settle()

words = ("weights", "publish", "job/policy", model) if rig.CONTROL else ("load", part)
cluster.cli(*words).check_returncode()
saved = cluster.cli("save", "job/", whole)
cluster.cli("load", whole, "--replace").check_returncode()
counts = rig.tally(cluster.client(), stored)
rig.verdict(
    counts["right"] < len(stored), f"save exits {saved.returncode}; after a load: {dict(counts)}"
)
