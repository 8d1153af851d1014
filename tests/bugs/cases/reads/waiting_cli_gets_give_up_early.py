"""Six `leasehold get --wait 10s` wait for one key, through which six reads=1 values then pass.
Looks for one missing long before its wait is over, or printing a value that is another's. --control
has one.
"""

import subprocess
import time

from tests.bugs import rig

READERS = 1 if rig.CONTROL else 6
node = rig.Node(32, **rig.LEAN)
client = node.client()
words = ["get", "-a", node.address, "--wait", "10s", "mail"]
commands = [rig.spawn(rig.BINARY, *words, stdout=subprocess.PIPE) for _ in range(READERS)]
time.sleep(1)
for number in range(READERS):
    client.put("mail", b"value %d" % number, reads=1)
    time.sleep(0.3)
got = [(command.stdout.read(), command.wait()) for command in commands]
rig.verdict(any(code for _, code in got), f"outputs and exit codes: {got}")
