"""A thread reads a weights stream for an engine, and the main thread leaves the stream's `with`,
as after a timeout. Looks for a crash, a hang or wrong bytes. --control first waits for the thread.
"""

import re

import numpy as np

from leasehold import weights
from tests.bugs import rig

SAMPLER = """
import contextlib, sys, threading, time
import leasehold
from leasehold import weights

c = leasehold.Client(sys.argv[1], transport=sys.argv[2])
wrong = []

def load(stream):
    with contextlib.suppress(leasehold.Error):
        wrong.extend(name for name, w in stream if w[0] != name or w[-1] != name)

for attempt in range(4 if sys.argv[3] == "True" else 400):
    with weights.stream(c, "policy") as stream:
        loader = threading.Thread(target=load, args=[stream])
        loader.start()
        loader.join(None if sys.argv[3] == "True" else 0.0001 * attempt)
    loader.join()
sys.exit(f"wrong: {wrong}" if wrong else 0)
"""

node = rig.Node(512)
weights.publish(node.client(), "policy", {i: np.full(64 << 20, i, np.uint8) for i in range(1, 5)})
ends = {t: rig.user_program(SAMPLER, node.address, t, rig.CONTROL) for t in ("tcp", "shm")}
said = {
    t: (code, {*re.findall(r"^[\w.]+(?:Error|Exception):.*|wrong.*", out, re.M)})
    for t, (code, out) in ends.items()
}
rig.verdict(any(code != 0 or errors for code, errors in said.values()), f"exits and errors: {said}")
