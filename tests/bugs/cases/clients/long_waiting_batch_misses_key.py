"""get_many(wait=) looks again only when all its missing keys have come, or once a second.

A batch waits for two keys. The first is put after 0.1 s with ttl=0.6, and the second after 2 s.
A second batch has 1,025 keys, of which the last is there at the start with ttl=1.5 and the first
comes after 2 s.
--control waits for each short-lived key by a call of its own.
"""

import threading

from tests.bugs import rig

node = rig.Node(64)
c, w = node.client(), node.client()
missed = 0
for run in range(3):
    a, b = f"a{run}", f"b{run}"
    threading.Timer(0.1, lambda: w.put(a, b"A", ttl=0.6, keep=True)).start()
    threading.Timer(2.0, lambda: w.put(b, b"B")).start()
    got = [c.get(a, wait=5.0), c.get(b, wait=5.0)] if rig.CONTROL else c.get_many([a, b], wait=5.0)
    rig.say("two keys:", got)
    missed += got[0] is None

    keys = [f"k{run}/{i}" for i in range(1025)]
    w.put_many(dict.fromkeys(keys[1:-1], b"v"))
    w.put(keys[-1], b"last", ttl=1.5, keep=True)
    threading.Timer(2.0, lambda: w.put(keys[0], b"v")).start()
    got = c.get_many(keys[::-1], wait=5.0)[0] if rig.CONTROL else c.get_many(keys, wait=5.0)[-1]
    rig.say("the last of 1,025 keys:", got)
    missed += got is None
rig.verdict(missed != 0, f"{missed} of 6 keys that were there during the wait came back as None")
