"""Each half of a stopped cluster runs alone, around a restore of etcd. The first raises a job's
limit, and the second lowers it. Looks for the later change being undone. --control: etcd is not
restored.
"""

from tests.bugs import rig

from ._halves import unless_refused

cluster = rig.Cluster(4, 16, **rig.LEAN)
first = cluster.chains()[0]
cluster.client(timeout=60).create_job("j/", limit=2 * rig.MiB)
limits = [2 * rig.MiB]
cluster.stop()
restore = cluster.etcd.back_up()


def run_alone(half, limit):
    for node in half:
        node.start(wait=False)
    for node in half:
        node.await_ready()
    if unless_refused(cluster.client(timeout=10).create_job, "j/", limit=limit):
        limits.append(limit)


run_alone(first, 3 * rig.MiB)
cluster.stop()
if not rig.CONTROL:
    restore()
run_alone([node for node in cluster.nodes if node not in first], rig.MiB)
for node in first:
    node.start(wait=False)
lost = cluster.settle()["lost_partitions"]
limit = cluster.client(timeout=60).jobs()["j/"]["limit"]
rig.verdict(limit != limits[-1] or lost, f"the limit is {limit}; lost_partitions {lost}")
