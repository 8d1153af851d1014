"""A remove_prefix is killed half-way. Looks for a save that takes what is left for the whole, and
for one that is still refused once the removal has been finished. --control lets it end.
"""

import threading

import leasehold
from tests.bugs import rig

from ._relayed import RelayedNode

node, folder = RelayedNode(), rig.folder()
c = node.client()
values = rig.keep_all(c, [f"job/{n}" for n in range(20_000)], 64)
c.save("job/", folder)

half_way, sent = threading.Event(), []


def cut_off(data):
    sent.append(data.count(b"job/1"))
    if sum(sent) > 5000:
        half_way.set()
    return rig.CONTROL or not half_way.is_set()


remover = node.run("remove_prefix('job/')", cut_off)
if not half_way.wait(30):
    rig.setup_failed("the removal did not get half-way")
if not rig.CONTROL:
    remover.kill()
remover.wait()
try:
    saved = c.save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
c.remove_prefix("job/")
c.put("job/new", b"", keep=True)
c.save("job/", rig.folder())
c.load(folder, replace=True)
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
