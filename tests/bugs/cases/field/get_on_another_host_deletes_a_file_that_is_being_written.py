"""Two hosts each `leasehold get --wait` a rollout with reads=1, to files of different names in one
shared folder whose locks are local to each host. The second get takes the first's partial file for
an abandoned one, and deletes it. The first then uses its read and cannot name its file, so that
rollout is nowhere. --control runs both gets on one host.
"""

# marks: open

import os
import subprocess
import time
from pathlib import Path

from tests.bugs import rig

from . import _shared_folder

node, store = rig.Node(64, **rig.FEW_THREADS), rig.folder()
first = _shared_folder.mount(store)
hosts = {"a": first, "b": first if rig.CONTROL else _shared_folder.mount(store)}
gets = {}
for name, folder in hosts.items():
    command = [rig.BINARY, "get", name, f"{folder}/{name}.bin", "--wait", "30s", "--quiet"]
    gets[name] = rig.spawn(*command, "--address", node.address, stderr=subprocess.PIPE, text=True)
    time.sleep(1.5)

c, lost = node.client(), []
for name, get in gets.items():
    value = os.urandom(100_000)
    c.put(name, value, reads=1)
    said = get.communicate(timeout=40)[1].strip()
    in_a_file = any(path.read_bytes() == value for path in Path(store).iterdir())
    if not in_a_file and not c.contains(name):
        lost.append(f"exit {get.returncode}, {said.split(': ')[-1]}")
rig.verdict(lost, f"{len(lost)} of 2 rollouts are neither in the cluster nor in any file {lost}")
