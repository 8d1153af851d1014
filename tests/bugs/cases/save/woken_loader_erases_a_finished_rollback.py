"""A rollback is paused while it removes. Its replacement takes the lapsed lock and succeeds. The
first then wakes. Looks for kept keys of the finished rollback that are gone. --control kills the
first.
"""

import signal
import subprocess
import time

from tests.bugs import rig

node, folder = rig.Node(256, max_objects=400_000), rig.folder()
c = node.client()
values = rig.keep_all(c, [f"job/{n}" for n in range(200_000)], 64)
c.save("job/", folder)
command = [rig.BINARY, "load", folder, "--replace", "--address", node.address]
first = rig.spawn(*command, stderr=subprocess.PIPE, text=True)
while all(c.contains(f"job/{n}") for n in range(50)):
    pass
rig.pause(first.pid)
if rig.tally(c, values)["right"] < len(values) / 2:
    rig.missed_moment("most had been removed")
time.sleep(6)
second = c.load(folder, replace=True)
if (before := rig.tally(c, values))["right"] < len(values):
    rig.setup_failed(f"after the second load: {before}")
first.send_signal(signal.SIGKILL if rig.CONTROL else signal.SIGCONT)
said = first.communicate()[1].strip()
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"{dict(after)}; the first said: {said}")
