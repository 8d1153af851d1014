"""A lone node's versions fall, with no word to its clients, if the wall clock has stepped back.

The node has no segment, as by default. Its wall clock steps back by a minute, and it is killed and
started. A running client puts the same key before and after. --control leaves the clock alone.
"""

# marks: open

from pathlib import Path
from types import SimpleNamespace

import leasehold as lh
from tests.bugs import rig
from tests.chaos.clocks import WallClock, wrapper_of

clock = WallClock(Path(rig.folder()))
faked = SimpleNamespace(wrapper=wrapper_of([clock]))
node = rig.Node(16, segment=None, clock=faked, **rig.FEW_THREADS)
client = node.client()
before = client.put("key", b"old")
if not rig.CONTROL:
    clock.shift(-60)
node.kill()
node.start()
try:
    after = client.put("key", b"new")
except lh.Unavailable as error:
    rig.verdict(False, f"the client was told: {error}")
rig.verdict(after <= before, f"the key's version went from {before} to {after}")
