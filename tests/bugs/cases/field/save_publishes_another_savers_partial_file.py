"""A save goes to the link `latest`, which is turned meanwhile to a folder with a good save and a
killed saver's remains. Looks for a save that succeeds, and a folder that no longer loads.
--control leaves the link alone.
"""

# marks: open

import contextlib
import os

import leasehold
from tests.bugs import rig

SAVER = """
import leasehold, os, sys
leasehold.Client(sys.argv[1]).save("job/", sys.argv[2], progress=lambda *_: os.kill(os.getpid(), 9))
"""

node, first, second = rig.Node(64, **rig.LEAN), rig.folder(), rig.folder()
c, latest = node.client(), f"{rig.folder()}/latest"
rig.keep_all(c, [f"job/{n}" for n in range(100)], 1000)
c.save("job/", first)
c.save("job/", second)
rig.user_program(SAVER, node.address, second)
os.symlink(first, latest)


def turn_link(*_):
    os.symlink(first if rig.CONTROL else second, f"{latest}.new")
    os.replace(f"{latest}.new", latest)


saved = None
with contextlib.suppress(leasehold.Error):
    saved = c.save("job/", latest, progress=turn_link)
try:
    loaded = [c.load(folder, replace=True)["objects"] for folder in (first, second)]
except leasehold.InvalidArgument as error:
    rig.verdict(True, f"the save gave {saved}, and then {error}")
rig.verdict(loaded != [100, 100], f"the folders load {loaded} objects")
