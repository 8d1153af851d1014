"""Items with no step are never dropped. A sampler reserves some in order to add parts, and their
queue is saved and loaded. A take with a higher `min_step` must still give them. --control has no
load.
"""

from tests.bugs import rig

cluster, folder = rig.Cluster(3, 32, **rig.LEAN), rig.folder()
queue, names = cluster.c.queue("job/q", readers=["train"]), [f"prompt-{i}" for i in range(20)]
queue.put_many([b"prompt"] * len(names), item=names, part="prompt")
reservations = [queue.reserve(name, step=1) for name in names]
if not all(reservations):
    rig.setup_failed("an item could not be reserved")
rig.fill(cluster.c, (f"job/key/{number}" for number in range(20_000)), b"x", keep=True)
cluster.c.save("job/", folder)
if not rig.CONTROL:
    cluster.c.load(folder, replace=True)
batch = queue.take(len(names), at_least=len(names), wait=3, reader="train", min_step=5)
rig.verdict(len(batch) != len(names), f"{len(batch)} were given, and {len(batch.dropped)} dropped")
