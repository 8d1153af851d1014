"""Four connections send their requests to the metrics port slowly. /healthz of the sound node then
does not answer within the 5 s of the Kubernetes recipe's probe, and the node ignores SIGTERM for
as long as any goes on. --control has them connect and stay silent.
"""

# marks: open

import contextlib
import signal
import socket
import threading
import time
import urllib.request

from tests.bugs import rig


def send_slowly():
    with socket.create_connection(metrics.split(":")) as link, contextlib.suppress(OSError):
        for byte in b"GET /metrics HTTP/1.1\r\nUser-Agent: " + b"slow " * 50:
            link.sendall(b"" if rig.CONTROL else bytes([byte]))
            time.sleep(0.5)


def is_healthy():
    try:
        return urllib.request.urlopen(f"http://{metrics}/healthz", timeout=5).status == 200
    except OSError:
        return False


metrics = rig.free_address()
node = rig.Node(16, metrics=metrics, **rig.LEAN)
for _ in range(4):
    threading.Thread(target=send_slowly, daemon=True).start()
time.sleep(0.5)
failed = sum(not is_healthy() for _ in range(3))
node.send(signal.SIGTERM)
exited = bool(rig.until(lambda: not node.running, 15))
rig.verdict(failed or not exited, f"{failed} of 3 probes failed; exited within 15 s: {exited}")
