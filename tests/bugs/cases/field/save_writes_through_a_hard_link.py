"""A saver is killed, and its folder is copied with `cp -al`, as backups do. Both folders are then
saved to. Looks for the second save in the first folder. --control makes a plain copy.
"""

# marks: open

import subprocess

import leasehold
from tests.bugs import rig

SAVER = """
import leasehold, os, sys
leasehold.Client(sys.argv[1]).save("job/", sys.argv[2], progress=lambda *_: os.kill(os.getpid(), 9))
"""

node, first, second = rig.Node(64, **rig.LEAN), f"{rig.folder()}/a", f"{rig.folder()}/b"
c = node.client()
c.put("job/step", b"100", keep=True)
rig.user_program(SAVER, node.address, first)
subprocess.run(["cp", "-a" if rig.CONTROL else "-al", first, second], check=True)
c.save("job/", first)
c.put("job/step", b"200", keep=True)
c.save("job/", second)
try:
    c.load(first, replace=True)
except leasehold.InvalidArgument as error:
    rig.verdict(True, str(error))
step = c.get("job/step").decode()
rig.verdict(step != "100", f"the save of step 100 loads step {step}")
