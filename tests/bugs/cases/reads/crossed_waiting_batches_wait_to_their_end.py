"""Two waiting batches want the same two reads=1 keys, and each comes to hold one. Looks for both
waiting out their whole `wait`, though both keys are stored. --control has only the first batch.
"""

# marks: open, racing

import threading
import time
from concurrent import futures

import leasehold
from tests.bugs import rig

WAIT, KEYS = 12, ["a", "b"]
node, pool = rig.Node(32, **rig.LEAN), futures.ThreadPoolExecutor()
c, proxy, link_is_back = node.client(), rig.Proxy(node.address), threading.Event()


def start_batch(client, stored):
    c.put(stored, b"value", reads=1)
    batch = pool.submit(client.get_many, KEYS, wait=WAIT)
    futures.wait([batch], timeout=0.3)
    return batch


began = time.monotonic()
batches = [start_batch(leasehold.Client(proxy.address, transport="tcp"), "a")]
proxy.on_request = lambda _: link_is_back.wait()
if rig.CONTROL:
    c.put("b", b"value", reads=1)
else:
    batches.append(start_batch(node.client(), "b"))
link_is_back.set()
futures.wait(batches, return_when=futures.FIRST_COMPLETED)
took = time.monotonic() - began
rig.verdict(took >= WAIT, f"the first batch to return took {took:.1f} s")
