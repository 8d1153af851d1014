"""A member is started again as `serve >log 2>&1`, while its log's disk is full. It recovers,
rejoins and catches up. Looks for its exit at the moment that it would print `ready`.
--control gives the log room.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.LEAN)
node = cluster.nodes[0]
node.stop()
with open(f"{rig.folder()}/log" if rig.CONTROL else "/dev/full", "w") as log:
    node.process = rig.spawn(*node.process.args, stdout=log, stderr=log)
rig.until(lambda: not node.running or node.stats()["cluster"]["caught_up"], 60, "its return")
rig.until(lambda: not node.running, 5)
rig.verdict(not node.running, f"its exit code: {node.process.poll()}")
