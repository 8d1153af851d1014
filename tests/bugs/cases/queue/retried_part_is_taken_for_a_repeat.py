"""The put of a new part must give True, also if its first attempt was stored and its head was then
lost. Two writers put each part at once, with different bytes, while a node pauses and is killed.
Looks for a part of which not exactly the writer whose bytes are delivered heard True.

--control: no node is lost.
"""

# marks: cores=2

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

PAIRS = 8
k = rig.Cluster(4, 512, **rig.FEW_THREADS)
stop = threading.Event()


def write(writer):
    q, said = k.client(timeout=60).queue("groups"), {}
    pair, size = writer // 2, 5 * rig.MiB if writer < 2 else 100
    for n in itertools.takewhile(lambda n: not stop.is_set() and n * size < 150 << 20, range(9999)):
        value = bytes([writer]) * size
        said[f"{pair}/{n}", writer] = q.put(value, item=f"{pair}/{n}", part="a", parts=1)
        time.sleep(size / (50 << 20))
    return said


with ThreadPoolExecutor(2 * PAIRS) as pool:
    writers = pool.map(write, range(2 * PAIRS))
    time.sleep(1)
    if not rig.CONTROL:
        k.nodes[0].pause()
        time.sleep(0.1)
        k.nodes[0].kill()
    time.sleep(2)
    stop.set()
    said = {put: stored for each in writers for put, stored in each.items()}

winners, names = set(), {name for name, _ in said}
while len(winners) < len(names) and (batch := k.c.queue("groups").take(256, wait=20)):
    winners |= {(name, item["a"][0]) for name, item in zip(batch.names, batch, strict=True)}
    batch.done()
wrong = sum(stored is not (put in winners) for put, stored in said.items())
rig.verdict(wrong > 0, f"{wrong} of {len(said)} puts were wrong about being a repeat")
