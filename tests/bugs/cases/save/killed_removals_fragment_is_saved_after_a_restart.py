"""A remove_prefix is killed half-way, and the node restarts. Looks for a save that takes what is
left for the whole, and replaces the good one. --control has no restart.
"""

import threading

import leasehold
from tests.bugs import rig

from ._relayed import RelayedNode

node, folder = RelayedNode(), rig.folder()
values = rig.keep_all(node.client(), [f"job/{n}" for n in range(20_000)], 64)
node.client().save("job/", folder)
watcher, half_way = node.client(timeout=60), threading.Event()


def cut_off(_):
    if watcher.stats()[0]["objects"] < len(values):
        half_way.set()
    return not half_way.is_set()


remover = node.run("remove_prefix('job/')", cut_off)
if not half_way.wait(60):
    rig.setup_failed("the removal did not begin")
remover.kill()
remover.wait()
if not rig.CONTROL:
    node.stop()
    node.start()
c = node.client()
if not any(c.contains_many([*values])):
    rig.missed_moment("the removal had ended")
try:
    saved = c.save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
other = rig.Node(64, **rig.LEAN).client()
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
