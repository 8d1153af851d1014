"""With a queue for each episode, a change of heads walks every queue once for each partition, under
the registry's lock. One node of three is killed, and calls on the other two stall.
--queues N: not 30,000. --control: the same items, in one queue.
"""

import sys
import time
from pathlib import Path

import leasehold as lh
from tests.bugs import rig

QUEUES = int(sys.argv[sys.argv.index("--queues") + 1]) if "--queues" in sys.argv else 30000
cluster = rig.Cluster(3, 256, **rig.FEW_THREADS)
writers = [cluster.client_on(number) for number in range(3)]
for i in range(QUEUES):
    writers[i % 3].queue(f"job/episode{0 if rig.CONTROL else i}").put(b"item")
key = cluster.tags()(1, 2) + "plain"
client = cluster.client(transport="tcp", timeout=30)
client.put(key, b"value")
time.sleep(1)


def cpu():
    fields = (
        Path(f"/proc/{node.process.pid}/stat").read_text().split() for node in cluster.nodes[1:]
    )
    return [(int(each[13]) + int(each[14])) / 100 for each in fields]


before, longest = cpu(), 0
cluster.nodes[0].kill()
end = time.monotonic() + 10
while (began := time.monotonic()) < end:
    try:
        client.put(key, b"value")
    except lh.Error as error:
        rig.say(error)
    longest = max(longest, time.monotonic() - began)
    time.sleep(0.01)
rig.say(
    "CPU seconds:", [round(b - a, 1) for a, b in zip(before, cpu(), strict=True)], cluster.brief()
)
rig.verdict(longest > 2, f"a plain put on the two healthy nodes took {longest:.1f} s")
