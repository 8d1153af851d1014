"""A node is paused for 3 s and its clock steps back by as much, as when a VM is paused. With
--max-clock-skew 8s that is inside the documented bound. Meanwhile it is replaced, and its keys
are overwritten or removed. A get that begins after those writes were acknowledged gets the old
values. --control: the same pause with no step.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig

k = rig.Cluster(3, 32, max_clock_skew="8s", each=lambda i: {"clock": rig.Clock()})
keys = [f"k{i}" for i in range(300)]
stale = 0
for attempt in range(4):
    victim = k.nodes[attempt % 3]
    k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
    readers = [k.client() for _ in range(40)]
    for reader in readers:
        reader.get_many(keys)
    victim.pause()
    paused_at = time.time()
    k.c.put_many(dict.fromkeys(keys, b"new"), keep=True)
    time.sleep(max(0, paused_at + 3 - time.time()))
    got, go = [], threading.Event()

    def read(reader):
        go.wait()
        got.extend(reader.get_many(keys))

    threads = [threading.Thread(target=read, args=(reader,)) for reader in readers[:6]]
    for thread in threads:
        thread.start()
    step = 0 if rig.CONTROL else time.time() - paused_at
    victim.clock.step(-step)
    go.set()
    time.sleep(0.002)
    victim.resume()
    for thread in threads:
        thread.join()
    rig.say(
        f"a step of {step:.1f} s: {got.count(b'old')} of {len(got)} gets gave the overwritten value"
    )
    stale += got.count(b"old")
    if stale:
        break
    time.sleep(2)
    k.settle()
rig.verdict(
    stale, f"{stale} gets gave a value whose overwrite had been acknowledged before they began"
)
