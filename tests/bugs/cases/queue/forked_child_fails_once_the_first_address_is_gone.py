"""A client has one address, and that node is drained and stopped. The client goes on with the other
two. Looks for a forked child that cannot use its parent's queue. --control retires another node.
"""

# marks: open

import multiprocessing

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
queue = leasehold.Client(cluster.nodes[0].address, timeout=5).queue("job/rollouts")
queue.put(b"rollout")
retired = cluster.nodes[1 if rig.CONTROL else 0]
cluster.cli("drain", retired.address).check_returncode()
retired.stop()
cluster.settle()
queue.put(b"rollout")
child = multiprocessing.get_context("fork").Process(target=queue.put, args=[b"rollout"])
child.start()
child.join()
rig.verdict(child.exitcode != 0, f"the child exited with {child.exitcode}")
