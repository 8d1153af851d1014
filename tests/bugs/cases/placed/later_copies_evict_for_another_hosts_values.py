"""Among four nodes, two are nearly full of unread values. A third host's node has room, so it takes
that host's puts and passes them to those two, which evict. A chain with the fourth node had room
for all. In the control the values are large enough for each copy to be asked first.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(4, 128, **rig.LEAN)
tag = cluster.tags()(1, 2)
unread = [f"old/{tag}{number}" for number in range(120)]
cluster.c.put_many(dict.fromkeys(unread, bytes(rig.MiB)))
size = (4 if rig.CONTROL else 1) * rig.MiB
writer = cluster.client_on(0)
for _ in range(100 * rig.MiB // size):
    writer.put_under("new/", bytes(size))
lost = cluster.c.contains_many(unread).count(False)
rig.verdict(lost, f"{lost} of {len(unread)} unread values were evicted beside a chain with room")
