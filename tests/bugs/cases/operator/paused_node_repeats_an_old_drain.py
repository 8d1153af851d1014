"""A node is paused as `drain` requests go to nodes at random. The drain is undone, and that node
resumes. Looks for a drain that comes back. --control restarts it instead.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
paused, drained = cluster.nodes[2:]
operators = [cluster.client(timeout=60, transport="tcp") for _ in range(20)]
for each in operators:
    each.stats()


def order(client, op):
    client.admin({"op": op, "node": drained.address})


def is_draining():
    return any(member["draining"] for member in cluster.view()["members"])


paused.pause()
with ThreadPoolExecutor(len(operators)) as threads:
    list(threads.map(lambda each: order(each, "drain"), operators))
rig.until(is_draining, 30, "the drain")
order(operators[0], "undrain")
rig.until(lambda: not is_draining(), 30, "the undo")
if rig.CONTROL:
    paused.kill()
    paused.start()
paused.resume()
rig.until(lambda: all(member["up"] for member in cluster.view()["members"]), 60, "its return")
rig.verdict(rig.until(is_draining, 5), str(cluster.brief()))
