"""A head that has a crowd's counts to work through answers a batch's counts one by one, for longer
than a get waits in silence. A rival has had all the values, so each answer says that it came too
late. The get gave up after 11 s, and returned the rest. A proxy stands in for the crowd, which took
1,200 readers of 800 values. In the control it passes the answers on at once.
"""

import contextlib
import socket
import time

import leasehold
from tests.bugs import rig

KEYS = [f"shard/{n}" for n in range(28)]
SECONDS, TOO_LATE = 14, 17


class SlowHead(rig.Proxy):
    is_slow = not rig.CONTROL

    def pump(self, source, sink, hook):
        if hook == "on_request":
            super().pump(source, sink, hook)
            return
        with contextlib.suppress(OSError):
            while header := source.recv(16, socket.MSG_WAITALL):
                size = int.from_bytes(header[:4], "little")
                body = source.recv(size, socket.MSG_WAITALL) if size else b""
                if self.is_slow and header[5] == TOO_LATE:
                    time.sleep(SECONDS / len(KEYS))
                sink.sendall(header + body)


def decode(value):
    rival.get_many(KEYS)
    return value


node = rig.Node(32, **rig.LEAN)
rival = node.client()
rival.put_many(dict.fromkeys(KEYS, b"value"), reads=1)
reader = leasehold.Client(SlowHead(node.address).address, "tcp")
got = reader.get_many(KEYS, decode=decode, return_exceptions=True)
rig.verdict(
    any(got), f"{got.count(None)} of {len(KEYS)} keys missed, and the last gave {got[-1]!r}"
)
