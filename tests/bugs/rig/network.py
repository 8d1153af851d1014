"""Addresses, and ways to get between two ends."""

import contextlib
import itertools
import socket
import subprocess
import threading

from .outcome import setup_failed

# Below the ports that the kernel hands out, so that no connection takes a stopped node's.
_ports = itertools.count(12000)


def free_address():
    return f"127.0.0.1:{next(_ports)}"


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def drop_replies(node, pid):
    """That process hears no more on its open connections to the node, but can still send."""
    sockets = subprocess.check_output(["ss", "-Htnp", f"dport = :{node.port}"], text=True)
    own = [line.split()[3] for line in sockets.splitlines() if f"pid={pid}," in line]
    if not own:
        setup_failed("the connection that was to be cut was not found")
    ports = ", ".join(address.rpartition(":")[2] for address in own)
    nft(
        "table inet cut { chain in { type filter hook input priority 0; "
        f"tcp sport {node.port} tcp dport {{ {ports} }} tcp flags psh drop; }}; }}"
    )


class Proxy:
    """`on_request` and `on_reply` see each chunk, and close its connection by giving False.

    `rewrite` may change the chunks of requests.
    """

    def __init__(self, target):
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._target = ("127.0.0.1", int(target.rsplit(":", 1)[1]))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.on_request = self.on_reply = lambda data: True
        self.rewrite = lambda data: data
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            self.carry(self._listener.accept()[0])

    def carry(self, near):
        try:
            far = socket.create_connection(self._target)
        except OSError:
            near.close()
            return
        for end in near, far:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for ends in (near, far, "on_request"), (far, near, "on_reply"):
            threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, hook):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and getattr(self, hook)(data) is not False:
                sink.sendall(self.rewrite(data) if hook == "on_request" else data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
