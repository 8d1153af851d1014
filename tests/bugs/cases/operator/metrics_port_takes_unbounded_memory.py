"""The metrics port needs no secret, and keeps the whole of a chunked request body in memory. So
a stray upload takes as much of the node's memory as it has bytes. --control sends the same bytes
with a Content-Length.
"""

# marks: open

import contextlib
import re
import socket
from pathlib import Path

from tests.bugs import rig
from tests.bugs.rig import MiB

SENT = 1024  # MiB.


def peak():
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024


secret, metrics = Path(rig.folder(), "secret"), rig.free_address()
secret.write_text("s" * 32)
node = rig.Node(16, metrics=metrics, secret_file=secret, **rig.LEAN)
before = peak()
header = b"Content-Length: %d" % (SENT * MiB) if rig.CONTROL else b"Transfer-Encoding: chunked"
piece = bytes(MiB) if rig.CONTROL else b"%x\r\n%s\r\n" % (MiB, bytes(MiB))
with socket.create_connection(metrics.split(":"), 20) as link, contextlib.suppress(OSError):
    link.sendall(b"POST /metrics HTTP/1.1\r\n%s\r\n\r\n" % header)
    for _ in range(SENT):
        link.sendall(piece)
if not node.running:
    rig.verdict(True, "the node has died")
grown = peak() - before
rig.verdict(grown > 128, f"{SENT} MiB with no secret made a node of 16 MiB take {grown} MiB more")
