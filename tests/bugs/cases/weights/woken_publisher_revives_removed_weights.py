"""Weights that were removed become current again, when a publisher that was taken for dead wakes.

Trainer A is paused in a publish. Its replacement B publishes step 1 with `deltas`, and is writing
step 2 when `weights.remove` is called. That returns, and a fetch gives None. A wakes and fails, as
documented, and B's iterator raises. No publish has succeeded since the remove, but step 1 is back.
--control kills A instead of waking it.
"""

# marks: open

import signal

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def trainer(address, name):
    def pairs():
        yield "w", np.zeros(8)
        rig.say("ready")
        if input() == "give up":
            raise ValueError("given up")

    c = leasehold.Client(address)
    if name == "B":
        weights.publish(c, "policy", iter([("w", np.ones(8))]), step=1, deltas=4)
    try:
        rig.say(weights.publish(c, "policy", pairs(), step=2, deltas=4))
    except (leasehold.Error, ValueError) as error:
        rig.say(type(error).__name__)


def main():
    node = rig.Node(64, segment=None)
    c = node.client()
    rig.ready(a := rig.role("trainer", node.address, "A"))
    rig.pause(a.pid)
    rig.ready(b := rig.role("trainer", node.address, "B"))
    weights.remove(c, "policy")
    if weights.fetch(c, "policy") is not None:
        return False, "the weights outlasted their remove"
    if rig.CONTROL:
        a.kill()
    else:
        a.send_signal(signal.SIGCONT)
        rig.tell(a)
        if (said := rig.hear(a, 30)) != "Unavailable":
            rig.setup_failed(f"A said {said}")
    rig.tell(b, "give up")
    if (said := rig.hear(b, 30)) != "ValueError":
        rig.setup_failed(f"B said {said}")
    new = weights.fetch(c, "policy")
    return new is None, f"after the remove, a fetch gives {new and f'step {new.step}'}"


rig.run(main, {"trainer": trainer})
