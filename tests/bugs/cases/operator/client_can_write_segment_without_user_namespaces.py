"""Where a node can make no user namespace, a client of its user can reopen the read-only descriptor
of the segment for writing.

The case enters a user namespace of its own, forbids further ones inside it, and starts a node
there. --control does not forbid them.
"""

# marks: open

import hmac
import os
import socket
import struct
import sys

from tests.bugs import rig
from tests.bugs.rig import raw

if "--inside" not in sys.argv:
    # The limit belongs to the new namespace, so the machine's own is untouched.
    forbid = "" if rig.CONTROL else "echo 0 > /proc/sys/user/max_user_namespaces && "
    again = [sys.executable, "-m", __spec__.name, *sys.argv[1:], "--inside"]
    enter = ["unshare", "--user", "--map-root-user", "sh", "-c", forbid + 'exec "$@"', "sh"]
    os.execvp("unshare", [*enter, *again])

node = rig.Node(16, **rig.FEW_THREADS)
welcome = raw.Connection(node.address).welcome
(size,) = struct.unpack_from("<I", welcome, 56)
local = socket.socket(socket.AF_UNIX)
local.connect(b"\0" + welcome[60 : 60 + size])
challenge = local.recv(4096)[16:]
start = struct.pack("<IB", raw.PROTOCOL, raw.CONTROL_ROLE) + os.urandom(32)
end = raw.text(b"raw") + raw.text(b"") + raw.NO_TLS_AND_NO_JOB
hello = start + hmac.digest(b"", b"\0\1" + challenge + start + bytes(32) + end, "sha256") + end
local.sendall(struct.pack("<IBBHII", len(hello), 2, 0, 0, 1, 0) + hello)
descriptors = socket.recv_fds(local, 4096, 2)[1]
if not descriptors:
    rig.verdict(False, "the node handed out no descriptor")
try:
    os.open(f"/proc/self/fd/{descriptors[1]}", os.O_RDWR)
except OSError as error:
    rig.verdict(False, f"the segment cannot be reopened for writing: {error.strerror}")
rig.verdict(True, "a client reopened the segment for writing")
