"""A lone node with no segment, which is the default, is killed and started again in the middle of a
load. Looks for a load that succeeds with keys missing. --control leaves the node alone.
"""

# marks: open

import subprocess

from tests.bugs import rig

source, target, folder = rig.Node(512), rig.Node(512, segment=None), rig.folder()
values = rig.keep_all(source.client(), [f"job/{n}" for n in range(20000)], 16 * rig.KiB)
source.client().save("job/", folder)
c = target.client()
load = [rig.BINARY, "load", folder, "--address", target.address]
loader = rig.spawn(*load, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
while not rig.CONTROL:
    if sum(c.contains_many([f"job/{n}" for n in range(40)])) >= 10:
        target.kill()
        if loader.poll() is not None:
            rig.missed_moment("the load had ended")
        target.start()
        break
said = loader.communicate()[0].strip()
after = rig.tally(target.client(), values)
bug = loader.returncode == 0 and after["right"] < len(values)
rig.verdict(bug, f"{dict(after)} after exit {loader.returncode}: {said}")
