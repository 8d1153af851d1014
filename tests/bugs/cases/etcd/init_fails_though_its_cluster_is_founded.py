"""etcd stalls for 5 s just before the first map. `init --wait` then reports a failure, though the
node that it has chosen founds the cluster a moment later. --control: etcd does not stall.
"""

import signal
import time

from tests.bugs import rig

etcd = rig.Etcd()
init = rig.spawn(rig.BINARY, "init", "--wait", f"--etcd={etcd.url}")
node = rig.Node(8, wait=False, etcd=etcd.url, copies=1, **rig.LEAN)
rig.until(lambda: "now edits" in node.logged(), 60, "the choice of a founder")
if not rig.CONTROL:
    etcd.process.send_signal(signal.SIGSTOP)
    time.sleep(5)
    etcd.process.send_signal(signal.SIGCONT)
code = init.wait(120)
founded = node.is_ready()
rig.verdict(founded != (code == 0), f"init exited with {code}; the cluster was founded: {founded}")
