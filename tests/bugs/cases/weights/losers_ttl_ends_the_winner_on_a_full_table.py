"""Weights with no `ttl` vanish with that of a failed publisher, if part of the object table is
full.

Publisher A, with a ttl of 15 s, is paused as it writes. B publishes with no ttl. A group of small
kept objects fills the shard of the table where `policy/.named` belongs. A wakes, and fails as
documented. A fetch still gives B's weights, and the group is removed. 15 s later there are none.
--control leaves the group out.
"""

import itertools
import signal
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def loser(address):
    def pairs():
        yield "w", np.zeros(8)
        rig.say("ready")
        input()

    try:
        rig.say(weights.publish(leasehold.Client(address), "policy", pairs(), ttl=15))
    except leasehold.Error as error:
        rig.say(type(error).__name__)


def main():
    node = rig.Node(64, segment=None, max_objects=65536)
    c = node.client()
    rig.ready(a := rig.role("loser", node.address))
    rig.pause(a.pid)
    version = weights.publish(c, "policy", {"w": np.ones(8)})
    try:
        for i in [] if rig.CONTROL else itertools.count():
            c.put(f"{{policy/.named}}{i}", b"", keep=True)
    except leasehold.Full:
        rig.say(i, "objects filled the shard")
    a.send_signal(signal.SIGCONT)
    rig.tell(a)
    if (said := rig.hear(a, 30)) not in ("Unavailable", "Full"):
        rig.setup_failed(f"A said {said}")
    if weights.fetch(c, "policy").version != version:
        rig.setup_failed("B's weights are not current")
    c.remove_prefix("{")
    time.sleep(17)
    new = weights.fetch(c, "policy")
    return bool(new), f"A raised {said}; 17 s later a fetch gives {new and 'the weights of B'}"


rig.run(main, {"loser": loser})
