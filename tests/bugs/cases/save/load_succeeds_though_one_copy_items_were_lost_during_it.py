"""A save of a queue with `copies=1` is loaded into three nodes. Part way, one machine reboots, and
its node starts again empty. A load must store all of the save, or fail if the nodes lose every copy
of some keys. Looks for a load that exits with 0 though items are missing. --control restarts that
node on its segment.
"""

# marks: open

import subprocess

from tests.bugs import rig

ITEMS, SIZE = 9000, 16 * rig.KiB

cluster = rig.Cluster(3, 192, **rig.FEW_THREADS)
c, folder, node = cluster.c, rig.folder(), cluster.nodes[2]
queue = c.queue("job/rollouts", copies=1)
for first in range(0, ITEMS, 100):
    queue.put_many([rig.padded(str(n), SIZE) for n in range(first, first + 100)])
saved = c.save("job/", folder)["objects"]
c.remove_prefix("job/")

load = [rig.BINARY, "load", folder, "--address", cluster.addresses]
loader = rig.spawn(*load, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
while sum(each["objects"] for each in c.stats() if each["address"] == node.address) < 200:
    if loader.poll() is not None:
        rig.setup_failed(loader.communicate()[0])
node.kill() if rig.CONTROL else node.lose()
try:
    loader.wait(0.5)
    rig.missed_moment("the load had ended")
except subprocess.TimeoutExpired:
    node.start()
said = loader.communicate()[0].strip()
cluster.settle()

figures = queue.stats()
stored = figures["ready"] + figures["taken"]
rig.verdict(
    loader.returncode == 0 and stored < saved,
    f"the queue has {stored} of {saved} items after exit {loader.returncode}: {said}",
)
