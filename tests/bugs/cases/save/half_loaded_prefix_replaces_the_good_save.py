"""`leasehold load` is killed half-way, and the job's periodic save then runs. Looks for a folder
whose only whole save has been replaced by the half, which has `~loading` in it. --control lets the
load end.
"""

# marks: open

import subprocess

import leasehold
from tests.bugs import rig

source, target, third = (rig.Node(512, **rig.FEW_THREADS) for _ in range(3))
folder = rig.folder()
values = rig.keep_all(source.client(), [f"job/{n}" for n in range(20000)], 16 * rig.KiB)
source.client().save("job/", folder)
c = target.client()
load = [rig.BINARY, "load", folder, "--address", target.address]
loader = rig.spawn(*load, stdout=subprocess.DEVNULL)
while not rig.CONTROL and loader.poll() is None:
    if any(c.contains_many([f"job/{n}" for n in range(20)])):
        loader.kill()
loader.wait()
if not rig.CONTROL and all(c.contains_many([*values])):
    rig.missed_moment("the load had ended")
try:
    saved = c.save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
third.client().load(folder)
after = rig.tally(third.client(), values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
