"""Writers put items while etcd comes back empty, and takers wait for three at a time. No node
fails. Looks for first deliveries that say `redelivered`. --control leaves etcd alone.
"""

import threading
import time

from tests.bugs import rig

k = rig.Cluster(5, 64, suspect_after="1m", **rig.FEW_THREADS)
ended, flags = threading.Event(), []


def write(queue):
    while not ended.wait(0.005):
        queue.put(bytes(27 << 10))


def take(queue):
    while not ended.is_set():
        with queue.take(16, at_least=3, wait=0.3) as batch:
            flags.extend(batch.redelivered)
            batch.done()


queues = [k.client_on(i).queue("q") for i in range(5)]
threads = [threading.Thread(target=f, args=[q]) for q in queues for f in (write, take)]
for thread in threads:
    thread.start()
for _ in range(0 if rig.CONTROL else 2):
    k.etcd.kill()
    time.sleep(2)
    k.etcd.empty()
    time.sleep(4)
k.settle(quiet=2)
ended.set()
for thread in threads:
    thread.join()
rig.verdict(
    any(flags), f"{sum(flags)} of {len(flags)} first deliveries said that they were redelivered"
)
