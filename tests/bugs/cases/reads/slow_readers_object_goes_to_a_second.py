"""One node, and no fault. A reader has a reads=1 object for 1.5 s before its read counts, and a
second reader has it as well. The first holds a lease, or decodes slowly, or waits for another key.
The second is another client, or another thread of the same. --control has the first be quick.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

SLOWLY = 0 if rig.CONTROL else 1.5
node = rig.Node(32, **rig.LEAN)
first = node.client()
has_it = threading.Event()


def dawdle(value):
    has_it.set()
    time.sleep(SLOWLY)
    return value


def holds_a_lease():
    with contextlib.suppress(leasehold.LeaseInvalid), first.lease("key") as lease:
        return dawdle(lease.read())
    return None


def decodes():
    return first.get_many(["key"], decode=dawdle)[0]


def waits_for_another_key():
    def allocate(size):
        has_it.set()
        return bytearray(size)

    return first.get_many(["key", "never"], wait=SLOWLY, allocate=allocate)[0]


wrong = []
for way in holds_a_lease, decodes, waits_for_another_key:
    for name, second in ("client", node.client()), ("thread", first):
        has_it.clear()
        first.put("key", b"rollout", reads=1)
        with ThreadPoolExecutor(1) as thread:
            slow = thread.submit(way)
            has_it.wait()
            if rig.CONTROL:
                slow.result()
            got = [second.get("key"), slow.result()]
            wrong += [f"{way.__name__}/{name}"] if got.count(b"rollout") != 1 else []
rig.verdict(wrong, f"not delivered exactly once: {wrong}")
