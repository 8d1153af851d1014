"""`init --wait` waits for the nodes, as the Kubernetes Job does. Someone runs another, which gives
up at its `--timeout`. The first has exited with 0 and "exists already", though there is no cluster,
and the nodes then wait for ever. --control runs no second one.
"""

# marks: open

import subprocess
import time

from tests.bugs import rig

etcd = rig.Etcd()
command = [rig.BINARY, "init", "--wait", "--etcd", etcd.url]
first = rig.spawn(*command, stdout=subprocess.PIPE)
time.sleep(2)
if not rig.CONTROL:
    subprocess.run([*command, "--timeout", "3s"], capture_output=True, check=False)
nodes = [rig.Node(16, wait=False, etcd=etcd.url, host=host, **rig.LEAN) for host in "ab"]
ready = [node.is_ready(8) for node in nodes]
said = rig.hear(first, 2)
rig.verdict(not all(ready), f"ready: {ready}; the first gave {first.poll()} and said {said!r}")
