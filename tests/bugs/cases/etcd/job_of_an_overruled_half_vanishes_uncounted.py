"""Each half of a stopped cluster runs alone, around a restore of etcd, and creates a job. The map
that is put back has only one of the jobs, or a loss is counted. A half may refuse, and the whole
cluster must then create that job. --control: etcd is not restored.
"""

import leasehold
from tests.bugs import rig

from ._halves import unless_refused

cluster = rig.Cluster(4, 16, **rig.LEAN)
first = [cluster.nodes.index(node) for node in cluster.chains()[0]]
halves = first, [number for number in range(4) if number not in first]
tag_of, secrets = cluster.tags(), {}
keys = [f"job{half}/{tag_of(*halves[half])}" for half in (0, 1)]
cluster.stop()
restore = cluster.etcd.back_up()


def run_alone(half):
    for number in halves[half]:
        cluster.nodes[number].start(wait=False)
    for number in halves[half]:
        cluster.nodes[number].await_ready()
    create_job(half)


def create_job(half):
    key = keys[half]
    create = cluster.client(timeout=10).create_job
    if secret := unless_refused(create, f"job{half}/", limit=1 << 20):
        cluster.client(timeout=30, secret=secret).put(key, b"kept", keep=True)
        secrets[key] = secret


def read(key):
    try:
        return cluster.client(secret=secrets[key]).get(key)
    except leasehold.Error as error:
        return type(error).__name__


run_alone(0)
cluster.stop()
if not rig.CONTROL:
    restore()
run_alone(1)
for node in cluster.nodes:
    if not node.running:
        node.start(wait=False)
lost = cluster.settle()["lost_partitions"]
for half in 0, 1:
    if keys[half] not in secrets:
        create_job(half)
got, jobs = [read(key) for key in secrets], [*cluster.client().jobs()]
rig.verdict(got != [b"kept"] * 2 or lost, f"jobs {jobs}, gets {got}, lost_partitions {lost}")
