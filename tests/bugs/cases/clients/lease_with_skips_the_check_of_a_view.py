"""Leaving a lease's `with` does not check a view that only an array refers to, if a later view of
that lease has been closed. So other objects' bytes pass for the stored ones (L3).

A reader decodes a rollout in place, looks at its first bytes through a second, brief view, and is
then paused for longer than the TTL while the node reuses the memory. Its `with` must raise.
--control makes no second view.
"""

# marks: open

import signal
import sys
import time

import numpy as np

import leasehold
from leasehold import tensors
from tests.bugs import rig

SIZE = 4 * rig.MiB


def reader(address):
    try:
        with leasehold.Client(address).lease("rollout") as lease:
            tokens = tensors.decode(lease.view())["tokens"]
            if not rig.CONTROL:
                with lease.view() as view:
                    bytes(view[:4])
            rig.say("ready")
            sys.stdin.readline()
            wrong = int((tokens != 7).sum())
    except leasehold.LeaseInvalid:
        rig.say("LeaseInvalid")
    else:
        rig.say(wrong)


def main():
    node = rig.Node(32, lease_ttl="1s")
    client = node.client()
    tensors.put(client, "rollout", {"tokens": np.full(SIZE, 7, np.uint8)})
    process = rig.role("reader", node.address)
    rig.ready(process)
    rig.pause(process.pid)
    time.sleep(4)
    rig.churn(client, 96)
    process.send_signal(signal.SIGCONT)
    rig.tell(process)
    said = rig.hear(process, 30)
    if said == "LeaseInvalid":
        return True, "leaving the lease's with raised LeaseInvalid"
    return int(said) == 0, f"the lease's with ended normally, and {said} of {SIZE} bytes were wrong"


rig.run(main, {"reader": reader})
