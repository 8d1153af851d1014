"""Two hosts of five have just filled their nodes with unread values of copies=1, and the other
three nodes are empty. One of the two is drained at once. Looks for values that the other full
node evicts, though the rest have room for all. In the control only one host has written.
"""

# marks: open, racing

from tests.bugs import rig

cluster = rig.Cluster(5, 64, **rig.LEAN)
cluster.c.put_under("job/", b"", copies=1)
cluster.settle()
unread = []
for number in [0] if rig.CONTROL else [0, 1]:
    writer = cluster.client_on(number)
    unread += [writer.put_under("job/", bytes(64 * rig.KiB), copies=1) for _ in range(960)]
    if cluster.nodes[number].stats()["objects"] < 900:
        rig.missed_moment("the values went round their writer's node")
if not all(cluster.c.contains_many(unread)):
    rig.setup_failed("values were evicted before the drain")
cluster.cli("drain", cluster.nodes[0].address).check_returncode()
lost = cluster.c.contains_many(unread).count(False)
free = sum(node.stats()["free_bytes"] for node in cluster.nodes[1:]) // rig.MiB
rig.verdict(lost, f"{lost} of {len(unread)} unread values were evicted, and {free} MiB is free")
