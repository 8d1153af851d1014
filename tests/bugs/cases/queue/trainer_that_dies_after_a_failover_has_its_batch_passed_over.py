"""A trainer takes a batch of step 1 with stale="wait". The node restarts, the trainer renews its
leases there, and is killed. Its successor must wait for that batch, whose taker has lost its
connection. --control leaves out the node's restart.
"""

import time

import leasehold
from tests.bugs import rig

OPTIONS = {"at_least": 4, "min_step": 1, "stale": "wait"}


def trainer(address):
    batch = leasehold.Client(address).queue("q").take(4, wait=10, **OPTIONS)
    print("ready", batch.steps, flush=True)
    input()


def main():
    node = rig.Node(16, lease_ttl="12s", **rig.LEAN)
    queue = node.client().queue("q")
    queue.put_many([b"old"] * 4, step=1)
    first = rig.role("trainer", node.address)
    rig.ready(first)
    if not rig.CONTROL:
        node.stop()
        node.start()
    time.sleep(20)  # The node opens the queue, and hears several renewals.
    queue.put_many([b"new"] * 4, step=9)
    first.kill()
    first.wait()
    steps = queue.take(4, wait=30, **OPTIONS).steps
    return steps == [1] * 4, f"the restarted trainer first got the steps {steps}"


rig.run(main, {"trainer": trainer})
