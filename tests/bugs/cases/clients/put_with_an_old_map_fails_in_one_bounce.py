"""A client sleeps through one node's restart. Its puts are then in flight when the other node
crashes, and it retries only once that node is a head again. They are `Unavailable` long before
their timeout, though the first node saw it all. --control: the first node has not restarted.
"""

import signal
import time

import leasehold
from tests.bugs import rig


def writer(addresses):
    client = leasehold.Client(addresses, timeout=300, transport="tcp")
    items = dict.fromkeys((f"k{i}" for i in range(200)), b"x")
    client.put_many(items)
    print("ready", flush=True)
    input()
    try:
        results = client.put_many(dict.fromkeys(items, b"y"))
        print(sum(not isinstance(result, int) for result in results), flush=True)
    except leasehold.Error as error:
        print(error, flush=True)


def main():
    k = rig.Cluster(2, 32, suspect_after="1m", **rig.LEAN)
    first, second = k.nodes
    process = rig.role("writer", k.addresses)
    rig.ready(process)
    if not rig.CONTROL:
        first.stop()
        first.start()
    k.settle()
    settled = time.monotonic()
    time.sleep(4)  # A log vouches for a put only with an eighth of its age to spare.
    began = time.monotonic()
    second.pause()
    rig.tell(process)
    time.sleep(0.2)
    rig.pause(process.pid)
    second.kill()
    second.start()
    k.settle()
    process.send_signal(signal.SIGCONT)
    failed = rig.hear(process, 60)
    if failed != "0" and time.monotonic() - began > 6 * (began - settled):
        rig.missed_moment("the restart took too long")
    return failed == "0", f"failed puts: {failed}"


rig.run(main, {"writer": writer})
