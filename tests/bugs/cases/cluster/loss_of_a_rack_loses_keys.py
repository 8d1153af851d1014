"""Nine nodes are in three racks. A node joins, one is drained, a rack restarts at once, and then a
rack is lost. Keys whose copies were both there are gone. --control: that rack only restarts.
"""

# marks: cores=2

from tests.bugs import rig

k = rig.Cluster(9, 16, max_objects="65536", each=lambda i: {"rack": f"r{i // 3}"}, **rig.LEAN)
expected = {}


def write(step):
    values = {f"key{i}": b"%d" % step for i in range(500 * step, 500 * step + 2000)}
    k.c.put_many(values, keep=True)
    expected.update(values)


def start(nodes):
    for node in nodes:
        node.start(wait=False)
    for node in nodes:
        node.await_ready()


write(0)
k.add(rack="r2")
k.settle()
if k.cli("drain", k.nodes[8].address).returncode:
    rig.setup_failed("the drain was refused")
for step, rack in enumerate((k.nodes[:3], k.nodes[3:6]), 1):
    for node in rack:
        node.lose() if step == 2 and not rig.CONTROL else node.kill()
    write(step)
    start(rack)
k.settle()
reads, lost = rig.tally(k.client(), expected), k.view()["lost_partitions"]
says_safe = "Racks: 3. Any one of them may be lost." in k.cli("stat").stdout
rig.verdict(
    reads["right"] < len(expected) or lost or not says_safe,
    f"{dict(reads)}, {lost} partitions lost; stat says that racks are safe: {says_safe}",
)
