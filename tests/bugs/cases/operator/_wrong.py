"""The runbook's "Nodes were started on the wrong segments"."""

from tests.bugs import rig


def start_two_on_wrong_segments(cluster):
    """The slip, and the runbook's step 1. Gives each node's wrong segment."""
    cluster.cli("stop").check_returncode()
    wrong = {node: f"{rig.folder()}/wrong" for node in cluster.nodes[:2]}
    for node in cluster.nodes:
        node.process.wait(30)
        node.start(wait=False, segment=wrong.get(node, node.segment))
    for node in cluster.nodes:
        node.await_ready()
    cluster.settle()
    for count, node in enumerate(wrong, 1):
        node.stop()
        node.start(wait=False)
        if not cluster.until(lambda view, count=count: view["nodes_to_recover"] == count):
            rig.setup_failed(f"stat does not count the node: {cluster.brief()}")
    return wrong


def recover_and_judge(cluster, stored, then=lambda: None):
    done = cluster.cli("recover")
    then()
    view = cluster.settle()
    counts = rig.tally(cluster.client(), stored)
    rig.verdict(
        counts["right"] < len(stored),
        f"recover exits {done.returncode}; {dict(counts)}; {view['nodes_to_recover']} left",
    )
