"""A reads=1 value of 160 MiB loses its second copy, and repair sends it over a link of 100 Mbit/s.
Three readers on its head's host get it meanwhile. Their counts wait behind that transfer at a head
that is up and answers, and after 11 s all three gets return the value. The control's link is fast.
"""

# marks: open

import threading
import time

from tests.bugs import rig

SIZE, RATE, READERS = 160 * rig.MiB, 12 * rig.MiB, 3


def throttle(data):
    carried.append(len(data))
    if not rig.CONTROL:
        time.sleep(len(data) / RATE)


third, carried = rig.free_address(), []
proxy = rig.Proxy(third)
behind_the_link = {"listen": third, "advertise": proxy.address}
cluster = rig.Cluster(
    3, 200, each=lambda i: behind_the_link if i == 2 else {}, rejoin_wait="1s", **rig.FEW_THREADS
)
key = f"shard{cluster.tags()(0, 1)}"
second = cluster.locator()(key)[1]
cluster.c.put(key, bytes(SIZE), reads=1)
clients = [cluster.client() for _ in range(READERS)]
have_read = threading.Barrier(READERS)
got = []


def decode(value):
    have_read.wait()
    return len(value)


def read(client):
    got.extend(client.get_many([key], decode=decode, return_exceptions=True))


proxy.on_request = throttle
second.kill()
rig.until(lambda: sum(carried) > 4 * rig.MiB, 30, "the repair")
readers = [threading.Thread(target=read, args=[client]) for client in clients]
for reader in readers:
    reader.start()
began = time.monotonic()
for reader in readers:
    reader.join()
rig.verdict(
    got.count(SIZE) != 1,
    f"{got.count(SIZE)} of {READERS} gets returned it, after {time.monotonic() - began:.1f} s",
)
