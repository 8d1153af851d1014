"""A remover is killed while the put of its marker is held back, so it has removed nothing. Another
removal of that prefix finishes, the job puts new keys, and the put arrives. Looks for a save that
is refused. --control lets the put arrive before the second removal.
"""

import threading

import leasehold
from tests.bugs import rig

from ._relayed import RelayedNode

node = RelayedNode()
c = node.client()
c.put("job/old", b"x", keep=True)
held, arrives = threading.Event(), threading.Event()


def hold_the_marker(data):
    if b"leasehold-work" in data:
        held.set()
        arrives.wait()
    return True


def let_it_arrive(objects):
    arrives.set()
    rig.until(lambda: c.stats()[0]["objects"] > objects, 2)


remover = node.run("remove_prefix('job/')", hold_the_marker)
if not held.wait(30):
    rig.setup_failed("no marker was put")
remover.kill()
if rig.CONTROL:
    let_it_arrive(1)
c.remove_prefix("job/")
c.put("job/new", b"x", keep=True)
let_it_arrive(1)
try:
    c.save("job/", rig.folder())
except leasehold.InvalidArgument as error:
    rig.verdict(True, str(error))
rig.verdict(False, "the save was accepted")
