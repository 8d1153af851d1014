"""Each half of a stopped cluster runs alone, around a restore of etcd. The first turns a job's
idle_ttl off, and the second creates other jobs. Looks for a change that is undone, whichever map
wins: an idle_ttl that is back would remove the job's kept keys. --control: etcd is not restored.
"""

from tests.bugs import rig

from ._halves import unless_refused

cluster = rig.Cluster(4, 16, **rig.LEAN)
first = [cluster.nodes.index(node) for node in cluster.chains()[0]]
halves = first, [number for number in range(4) if number not in first]
cluster.c.create_job("j/", limit=1 << 20, idle_ttl=600)
stored = rig.keep_all(cluster.c, [f"j/{i}" for i in range(200)], 50)
wanted = {"j/": 600}
cluster.stop()
restore = cluster.etcd.back_up()


def run_alone(half, prefixes):
    for number in halves[half]:
        cluster.nodes[number].start(wait=False)
    for number in halves[half]:
        cluster.nodes[number].await_ready()
    for prefix in prefixes:
        if unless_refused(cluster.client(timeout=3).create_job, prefix, limit=1 << 20):
            wanted[prefix] = None


run_alone(0, ["j/"])
cluster.stop()
if not rig.CONTROL:
    restore()
run_alone(1, ["a/", "b/", "c/", "d/"])
for node in cluster.nodes:
    if not node.running:
        node.start(wait=False)
lost = cluster.settle()["lost_partitions"]
counts = rig.tally(cluster.client(), stored)
rig.allow_only(counts, "right")
ttls = {prefix: job["idle_ttl"] for prefix, job in cluster.client().jobs().items()}
rig.verdict(ttls != wanted or lost, f"idle_ttls {ttls}; lost_partitions {lost}")
