"""A member's new process is started before `leasehold stop`, but gets to run only after it. It
keeps running. --control lets it rejoin first.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
late = cluster.nodes[0]
late.stop()
late.start(wait=rig.CONTROL)
if not rig.CONTROL:
    late.pause()
    if late.logged().count("joining the cluster") > 1:
        rig.missed_moment("the node had begun to join")
cluster.cli("stop").check_returncode()
late.resume()
rig.until(lambda: not any(node.running for node in cluster.nodes), 10)
codes = [node.process.poll() for node in cluster.nodes]
rig.verdict(codes != [0] * 4, f"exit codes: {codes}")
