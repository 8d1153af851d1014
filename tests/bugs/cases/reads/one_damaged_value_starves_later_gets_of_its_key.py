"""One value of a key with reads=1 is damaged on its head, and a reader gets it from the other copy.
The producer then replaces the key 100 times a second with intact values. That reader still takes
every lease from the other copy, so each of its counts is too late and each get is Unavailable,
though it has no rival. The control has no damage.
"""

# marks: open

import mmap
import time
from collections import Counter

import leasehold
from tests.bugs import rig

KEY, VALUE = "latest{a}", rig.value("rollout", 8000)
PRODUCER = """
import sys, time, leasehold
client = leasehold.Client(sys.argv[1])
while True:
    client.put(sys.argv[2], b"later", reads=1)
    time.sleep(0.01)
"""


def decode(value):
    time.sleep(0.1)
    return value


cluster = rig.Cluster(2, 16, **rig.FEW_THREADS)
reader = cluster.client(timeout=2)
cluster.c.put(KEY, VALUE, reads=1)
if not rig.CONTROL:
    head = cluster.locator()(KEY)[0]
    with open(head.segment, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[memory.find(VALUE)] ^= 1
if reader.get(KEY) != VALUE:
    rig.setup_failed("the other copy did not give the value")

rig.python(PRODUCER, cluster.addresses, KEY)
rig.until(lambda: cluster.c.contains(KEY), 20, "the producer's first put")
ends = Counter()
for _ in range(3):
    try:
        ends[repr(*reader.get_many([KEY], wait=1, decode=decode))] += 1
    except leasehold.Error as error:
        ends[type(error).__name__] += 1
rig.verdict(set(ends) != {repr(b"later")}, f"three gets of intact values gave {dict(ends)}")
