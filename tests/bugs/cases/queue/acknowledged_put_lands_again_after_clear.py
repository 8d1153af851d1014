"""The first attempt of an acknowledged put lands after clear(), and is delivered as a new item.

Three nodes; h0 is behind a proxy, which holds up the end of one upload for under a second. The
put returns by its standby. The item is taken and done, and the queue is cleared, which removes
the receipt. Then the held bytes arrive. (A SIGSTOP of the node for about 0.4 s during an upload
does the same to clear() with no proxy, in about 2 of 100 tries.)
--small: an item of 900 KiB, not 2 MiB. --no-clear: the receipt stays, and stops it.
--control: nothing is held up.
"""

# marks: cores=2

import contextlib
import socket
import sys
import threading

from tests.bugs import rig
from tests.bugs.rig import KiB

armed, holding, release = threading.Event(), threading.Event(), threading.Event()


class HoldsOneUpload(rig.Proxy):
    def pump(self, source, sink, hook):
        passed, held = 0, None
        with contextlib.suppress(OSError):
            while data := source.recv(64 * KiB):
                passed += len(data)
                if hook == "on_request" and passed > 256 * KiB and armed.is_set():
                    armed.clear()
                    holding.set()
                    held = []
                sink.sendall(data) if held is None else held.append(data)
        with contextlib.suppress(OSError):
            if held is not None:
                release.wait()
                sink.sendall(b"".join(held))
            sink.shutdown(socket.SHUT_WR)


listen = rig.free_address()
behind_proxy = {"listen": listen, "advertise": HoldsOneUpload(listen).address}
cluster = rig.Cluster(3, 128, each=lambda i: {} if i else behind_proxy, threads=2)
writer, taker = (
    cluster.client_on(0, transport="tcp").queue("job/rollouts"),
    cluster.client_on(1).queue("job/rollouts"),
)
if not rig.CONTROL:
    armed.set()
writer.put(bytes((900 if "--small" in sys.argv else 2048) * KiB))
if not (rig.CONTROL or holding.is_set()):
    rig.setup_failed("the upload did not pass the proxy")
dones = 0
for turn in ("before", "after"):
    with taker.take(2, wait=2) as batch:
        done = batch.done()
        rig.say(turn, "the clear:", batch.keys, "redelivered", batch.redelivered, "done", done)
        dones += sum(done)
    if turn == "before" and "--no-clear" not in sys.argv:
        taker.clear()
    release.set()
rig.verdict(dones != 1, f"one acknowledged put gave {dones} successful done() calls")
