"""Starts a drain, pauses its command before that has seen it begin, and undoes it."""

import signal

from tests.bugs import rig

etcd = rig.Etcd()
route = rig.Proxy(etcd.url)
k = rig.Cluster(3, 32, etcd=etcd, each=lambda i: {"etcd": f"http://{route.address}"}, **rig.LEAN)
target, held, commands = k.nodes[0].address, [], []


def hold_the_command(data):
    if b"/order-lease" in data and not held:
        held.append(rig.pause(commands[0].pid))
    return True


def is_draining():
    return any(member["draining"] for member in k.view()["members"])


def drain_and_undo(*flags):
    route.on_request = hold_the_command
    commands.append(rig.spawn(rig.BINARY, "drain", target, "-a", k.addresses, *flags))
    rig.until(is_draining, 10, "the drain")
    if not held:
        rig.setup_failed("the command was not paused")
    k.cli("drain", target, "--undo").check_returncode()
    rig.until(lambda: not is_draining(), 10, "the undo")


def resume_and_judge():
    commands[0].send_signal(signal.SIGCONT)
    code = commands[0].wait(60)
    rig.verdict(is_draining(), f"drain exited with {code}; draining: {is_draining()}")
