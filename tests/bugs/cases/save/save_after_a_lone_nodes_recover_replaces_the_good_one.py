"""A lone node drops damaged keys, and the operator runs `recover`. Looks for a save of what is left
that replaces the good one. --control damages nothing.
"""

import subprocess

import leasehold
from tests.bugs import rig

node, folder = rig.Node(16, **rig.LEAN), rig.folder()
values = {f"job/key-{n:04}-end": b"%d" % n for n in range(1000)}
c = node.client()
c.put_many(values, keep=True)
c.save("job/", folder)
node.stop()
for key in [] if rig.CONTROL else [*values][:5]:
    node.damage(key)
node.start()
subprocess.run([rig.BINARY, "recover", "--address", node.address], check=False)
try:
    saved = c.save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
other = rig.Node(16, **rig.LEAN).client()
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
