"""A member restarts with its output on a pipe that is full, as behind a stuck log collector. It
serves. Looks for a `leasehold stop` that fails, and leaves it running. --control leaves the pipe
empty.
"""

import fcntl
import os

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
node = cluster.nodes[0]
node.stop()
unread, log = os.pipe()
rig.CONTROL or os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
node.process = rig.spawn(*node.process.args, stdout=log, stderr=log)
cluster.settle()
rig.until(lambda: node.stats()["cluster"]["caught_up"], 60, "its return")
cluster.settle()
code = cluster.cli("stop").returncode
rig.until(lambda: not node.running, 10)
rig.verdict(node.running, f"stop exits with {code}; the node still runs: {node.running}")
