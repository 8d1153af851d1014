""" "a hello within 10 s" is only a limit on silence, so a stranger holds a greeting for hours.

Sends the header of a 1,000-byte hello, and then one byte every 2 s. --control sends nothing
more.
"""

import select
import socket
import struct
import time

from tests.bugs import rig

node = rig.Node(16)
host, port = node.address.split(":")
s = socket.create_connection((host, int(port)))
s.recv(4096)
s.sendall(struct.pack("<IBBHII", 1000, 2, 0, 0, 1, 0))
began, closed = time.time(), False
while time.time() - began < 25 and not closed:
    closed = bool(select.select([s], [], [], 2)[0])
    if not closed and not rig.CONTROL:
        s.sendall(b"\0")
rig.verdict(
    not closed or time.time() - began >= 13,
    f"the unfinished hello was {'closed' if closed else 'still open'} after "
    f"{time.time() - began:.0f} s",
)
