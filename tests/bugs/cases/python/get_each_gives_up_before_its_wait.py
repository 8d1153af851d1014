"""get_each raises Unavailable after `timeout` alone, and so gives up most of its `wait`.

A consumer waits 20 s for eight keys, with a timeout of 2 s. The node restarts, which takes 5 s, and
the keys are put after that. get_many with the same arguments gives all eight. get_each has failed
every key by then. --control leaves the restart out.
"""

# marks: open

import threading
import time

from tests.bugs import rig

KEYS = [f"rollout/{number}" for number in range(8)]
TIMEOUT, WAIT, OUTAGE = 2, 20, 5


def main():
    node, seen = rig.Node(64, **rig.LEAN), {}

    def consume(name, read):
        client, began = node.client(timeout=TIMEOUT, transport="tcp"), time.monotonic()
        seen[name] = dict(rig.tally_results(read(client))), round(time.monotonic() - began, 1)

    options = {"wait": WAIT, "return_exceptions": True}
    reads = {
        "get_many": lambda client: client.get_many(KEYS, **options),
        "get_each": lambda client: [result for _, result in client.get_each(KEYS, **options)],
    }
    consumers = [threading.Thread(target=consume, args=each) for each in reads.items()]
    for consumer in consumers:
        consumer.start()
    time.sleep(1)
    if not rig.CONTROL:
        node.stop()
    time.sleep(OUTAGE)
    if not rig.CONTROL:
        node.start()
    node.client().put_many(dict.fromkeys(KEYS, b"tokens"), keep=True)
    for consumer in consumers:
        consumer.join()
    if seen["get_many"][0] != {"ok": len(KEYS)}:
        rig.setup_failed(f"get_many failed too: {seen}")
    return seen["get_each"][0] == {"ok": len(KEYS)}, f"results and seconds: {seen}"


rig.run(main)
