"""A trainer's client has one address, which the manual says is enough. That node is drained and
stopped, and the trainer goes on with the other three. Its shares carry only that address, and a
forked child forgets the map, so every new worker process gets Unavailable from a whole cluster.
--control retires another node.
"""

# marks: open

import multiprocessing

import leasehold
from tests.bugs import rig


def fetch(share):
    try:
        return share.values == [b"rollout"]
    except leasehold.Error as error:
        return repr(error)[:60]


cluster = rig.Cluster(4, 64, **rig.FEW_THREADS)
q = leasehold.Client(cluster.nodes[0].address, timeout=3).queue("job/rollouts")
q.put_many([b"rollout"] * 4)
retired = cluster.nodes[1 if rig.CONTROL else 0]
cluster.cli("drain", retired.address).check_returncode()
retired.stop()
cluster.settle()
with q.take(4, at_least=4, wait=10, fetch=False) as batch:
    if [fetch(batch[[i]]) for i in range(4)] != [True] * 4:
        rig.setup_failed("the trainer cannot fetch its own items")
    with multiprocessing.get_context("fork").Pool(4) as workers:
        results = workers.map(fetch, [batch[[i]] for i in range(4)])
failed = [result for result in results if result is not True]
rig.verdict(
    failed, f"the trainer read 4 of 4 shares, and its workers failed {len(failed)} {failed[:1]}"
)
