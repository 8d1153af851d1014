"""A job is loaded while an earlier removal of the prefix around it is paused. The removal then goes
on. Looks for a load that has returned, and keys that are missing. --control lets the removal end
first.
"""

import signal
import subprocess

from tests.bugs import rig

node, folder = rig.Node(128), rig.folder()
c = node.client()
values = rig.keep_all(c, [f"runs/13/{n}" for n in range(100_000)], 64)
c.save("runs/13/", folder)
sample = [*values][::500]
command = rig.BINARY, "rm", "--prefix", "runs/", "--address", node.address, "--timeout=1m"
remover = rig.spawn(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
while all(c.contains_many(sample)):
    pass
remover.wait() if rig.CONTROL else remover.send_signal(signal.SIGSTOP)
if not rig.CONTROL and sum(c.contains_many(sample)) < len(sample) // 4:
    rig.missed_moment("the removal had all but ended")
c.load(folder, replace=True)
remover.send_signal(signal.SIGCONT)
code = remover.wait()
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"{dict(after)}, and the removal exits with {code}")
