"""A publisher that is killed as it begins leaves a kept key, which no publish or remove frees.

A proxy kills it after it has put its set's mark, and before its slot. Another publishes, and then
removes the weights. `policy/.exists/ID` stays for ever.
--control kills it a little later, as it sends its first shard.
"""

# marks: open

import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def publisher(address):
    input()
    weights.publish(leasehold.Client(address, transport="tcp"), "policy", {"w": np.zeros(8)})


def main():
    address = rig.free_address()
    link = rig.Proxy(address)
    node = rig.Node(64, listen=address, advertise=link.address, segment=None)
    first, moment = rig.role("publisher", link.address), b"/1.0" if rig.CONTROL else b"/.verdict/"

    def watch(data):
        if moment in data:
            first.kill()
        return moment not in data

    link.on_request = watch
    rig.tell(first)
    if first.wait(30) == 0:
        rig.missed_moment("the publisher was not killed")
    link.on_request = lambda data: True
    c = node.client()
    weights.publish(c, "policy", {"w": np.ones(8)})
    weights.remove(c, "policy")
    time.sleep(4)
    left = [key for key, *_ in c.scan("policy")]
    return not left, f"after a publish and a remove, these keys are left: {left}"


rig.run(main, {"publisher": publisher})
