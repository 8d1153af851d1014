"""A waiting put that nothing makes room for gets nearly all other puts refused.

A view pins 60% of a node, so a put of 50% with wait= cannot be served. Another client reads one
hot 1 MiB object in a loop, and a third puts 4 KiB values into the 40% that is free.
--control leaves out the waiting put. --no-reader leaves out the reader instead.
"""

import sys
import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

SECONDS = 20
node = rig.Node(256)
c = node.client()
c.put("weights", bytes(150 * MiB))
c.put("hot", bytes(MiB))
view = c.lease("weights").view()
stop = threading.Event()


def reader():
    r = node.client()
    while not stop.is_set():
        r.get("hot")
        time.sleep(0.0005)


def waiter():
    try:
        node.client().put("big", bytes(128 * MiB), wait=SECONDS + 1)
        rig.say("the large put was stored")
    except lh.Full:
        rig.say("the large put ended as Full, as it must")


threads = [
    threading.Thread(target=f)
    for f in [reader] * ("--no-reader" not in sys.argv) + [waiter] * (not rig.CONTROL)
]
for t in threads:
    t.start()
time.sleep(0.3)
began = last_ok = time.time()
tried = refused = longest = 0
while time.time() - began < SECONDS:
    tried += 1
    try:
        c.put(f"small/{tried}", bytes(4096))
        last_ok = time.time()
    except lh.Full as error:
        refused += 1
        longest = max(longest, time.time() - last_ok)
        message = str(error)
    time.sleep(0.005)
free = c.stats()[0]["free_bytes"]
stop.set()
for t in threads:
    t.join()
if refused:
    rig.say(message)
rig.verdict(
    refused > tried // 20,
    f"{refused} of {tried} puts of 4 KiB were refused with {free // MiB} MiB free; "
    f"the longest run of refusals lasted {longest:.1f} s",
)
