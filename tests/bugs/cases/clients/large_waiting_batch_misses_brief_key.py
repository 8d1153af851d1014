"""A large waiting batch looks again only after a round whose length
grows with its size, and so misses a key that is there for less.

The batch has 4,000 keys. Ten of them come 0.1 s apart, each with a ttl of 0.2 s.
--control waits for only those ten.
"""

import threading
import time

from tests.bugs import rig

node = rig.Node(64, segment=None, **rig.FEW_THREADS)
client = node.client()
brief = [f"brief/{i}" for i in range(10)]
never = [] if rig.CONTROL else [f"never/{i}" for i in range(3990)]


def put_each():
    for key in brief:
        time.sleep(0.1)
        client.put(key, b"1", ttl=0.2)


threading.Thread(target=put_each).start()
missed = client.get_many(brief + never, wait=2)[: len(brief)].count(None)
rig.verdict(missed, f"the batch missed {missed} of {len(brief)} keys that had appeared")
