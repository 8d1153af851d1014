"""A node runs under `ulimit -s unlimited`, as often with Slurm. Its metrics port gets one request
with a long Range header. Looks for the node's death. --control sends a short header.
"""

# marks: open

import contextlib
import resource
import socket
import time

from tests.bugs import rig

resource.setrlimit(resource.RLIMIT_STACK, (resource.RLIM_INFINITY,) * 2)
address = rig.free_address()
node = rig.Node(16, metrics=address, **rig.LEAN)
digits = b"0" * (1 if rig.CONTROL else 8000)
with socket.create_connection(address.split(":"), 10) as link, contextlib.suppress(OSError):
    link.sendall(b"GET /healthz HTTP/1.1\r\nRange: bytes=" + digits + b"-\r\n\r\n")
    link.recv(100)
time.sleep(1)
rig.verdict(not node.running, f"the node's exit code is {node.process.poll()}")
