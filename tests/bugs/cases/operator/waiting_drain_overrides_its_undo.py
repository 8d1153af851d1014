"""A drain is undone before the command that waits for it has seen it begin. The command takes the
order for one that etcd has lost, and gives it again. --control: it does not wait.
"""

import signal

from tests.bugs import rig

etcd = rig.Etcd()
route = rig.Proxy(etcd.url)
k = rig.Cluster(3, 32, etcd=etcd, each=lambda i: {"etcd": f"http://{route.address}"}, **rig.LEAN)
target, held = k.nodes[0].address, []


def hold_the_command(data):
    if b"/last-drain" in data and not held:
        held.append(rig.pause(drain.pid))
    return True


def is_draining():
    return any(member["draining"] for member in k.view()["members"])


route.on_request = hold_the_command
drain = rig.spawn(rig.BINARY, "drain", target, "-a", k.addresses, *["--no-wait"] * rig.CONTROL)
rig.until(is_draining, 10, "the drain")
k.cli("drain", target, "--undo").check_returncode()
rig.until(lambda: not is_draining(), 10, "the undo")
drain.send_signal(signal.SIGCONT)
code = drain.wait(60)
rig.verdict(is_draining(), f"drain exited with {code}; draining: {is_draining()}")
