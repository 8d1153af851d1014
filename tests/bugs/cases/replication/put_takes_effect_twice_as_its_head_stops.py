"""The last copy's answer to a put is lost with a reset connection, and the head is told to stop.
A writer that sees both at once takes the head's farewell for a refusal, and sends the put again as
a new one. It takes effect twice: an object with `reads=1` comes back after it was consumed.
--control: the head does not stop, so the put is sent again as a retry.
"""

import signal
import subprocess
import sys
import threading
import time

import leasehold
from tests.bugs import rig


class Proxy(rig.Proxy):
    """It can close one process's connections in place of their next reply."""

    def __init__(self, target):
        super().__init__(target)
        self._ports, self._local = set(), threading.local()
        self.on_reply = lambda data: self._local.port not in self._ports

    def pump(self, source, sink, hook):
        self._local.port = rig.until(lambda: sink.getpeername()[1], 0.05)
        super().pump(source, sink, hook)

    def reset_at_next_reply(self, pid):
        command = ["ss", "-Htnp", f"dport = :{self.address.rpartition(':')[2]}"]
        sockets = subprocess.check_output(command, text=True).splitlines()
        own = (line.split()[3] for line in sockets if f"pid={pid}," in line)
        self._ports = {int(address.rpartition(":")[2]) for address in own}


def write(addresses, tag):
    client = leasehold.Client(addresses, transport="tcp", timeout=30)
    rig.until(lambda: all(node["transport"] for node in client.transports()), 30)
    client.put(f"{tag}warm", b"value")
    rig.say("ready")
    sys.stdin.readline()
    rig.say(client.put(f"{tag}rollout", b"once", reads=1))


def main():
    listen = [rig.free_address() for _ in range(3)]
    proxies = [Proxy(address) for address in listen]
    each = lambda i: {"listen": listen[i], "advertise": proxies[i].address}  # noqa: E731
    cluster = rig.Cluster(3, 32, each=each, **rig.LEAN)
    head, tail = map(cluster.nodes.index, cluster.chains()[0])
    tag = cluster.tags()(head, tail)
    writer = rig.role("write", cluster.addresses, tag)
    rig.ready(writer)

    def stall_the_writer(data):
        if b"rollout" in data and not sent.is_set():
            rig.pause(writer.pid)
            sent.set()

    sent = threading.Event()
    proxies[head].on_request = stall_the_writer
    proxies[tail].reset_at_next_reply(writer.pid)
    rig.tell(writer)
    sent.wait(10)
    with cluster.c.lease(f"{tag}rollout", wait=5) as lease:
        first = lease.read(), lease.version
    if cluster.c.get(f"{tag}rollout") is not None:
        rig.setup_failed("the object was not consumed")
    if not rig.CONTROL:
        cluster.nodes[head].stop()
    time.sleep(0.1)
    writer.send_signal(signal.SIGCONT)
    answer = rig.hear(writer, 40)
    again = cluster.c.get(f"{tag}rollout")
    return again is None, f"one put gave {answer}, and was read as {first}, then None, then {again}"


rig.run(main, {"write": write})
