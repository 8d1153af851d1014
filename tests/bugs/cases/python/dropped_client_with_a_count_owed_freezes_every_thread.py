"""A worker thread's release has no answer, since its node is paused. The thread then ends, and so
drops its client, which waits 10 s for that count with the GIL held. No other thread of the process
runs meanwhile, and nor does a signal handler. The control closes the client first.
"""

# marks: open

import threading
import time

from tests.bugs import rig


def work():
    client = node.client()
    lease = client.lease("key")
    lease.read()
    node.pause()
    lease.release()
    del lease
    if rig.CONTROL:
        client.close()


node = rig.Node(32, **rig.LEAN)
node.client().put("key", b"rollout", reads=1)
worker, longest = threading.Thread(target=work), 0
worker.start()
while worker.is_alive():
    began = time.monotonic()
    time.sleep(0.01)
    longest = max(longest, time.monotonic() - began)
rig.verdict(longest > 2, f"the main thread's sleep of 0.01 s took up to {longest:.2f} s")
