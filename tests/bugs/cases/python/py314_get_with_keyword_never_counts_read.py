"""On Python 3.14, the README's own `c.get("rollout/1", wait=5.0)` does not count its read: a call
with a keyword argument that the interpreter has not specialised runs no pending calls. The
reads=1 object stays, and is delivered again. --control leaves the keyword out.
"""

import time

import leasehold
from tests.bugs import rig

KEYWORD = "" if rig.CONTROL else ", wait=5.0"
README = f"""
import leasehold, sys
c = leasehold.Client(sys.argv[1])
c.put(sys.argv[2], b"tokens", reads=1)
print(c.get(sys.argv[2]{KEYWORD}))
"""
# A trainer's loop over 20 steps. Only its first step is affected, unless a profiler is on.
TRAINER = f"""
import contextlib, cProfile, leasehold, sys
import numpy as np
from leasehold import tensors
c = leasehold.Client(sys.argv[1])
def train():
    for step in range(20):
        keys = [f"{{sys.argv[2]}}/{{step}}/{{i}}" for i in range(10)]
        tensors.put_many(c, dict.fromkeys(keys, np.arange(9)), reads=1)
        rollouts = tensors.get_many(c, keys{KEYWORD})
        print(len(rollouts))
with cProfile.Profile() if sys.argv[2] == "profiled" else contextlib.nullcontext():
    train()
"""
node = rig.Node(256, segment=None)
with leasehold.Client(node.address) as c:
    for source, name in [
        *((README, f"readme/{i}") for i in range(10)),
        (TRAINER, "plain"),
        (TRAINER, "profiled"),
    ]:
        code, out = rig.user_program(source, node.address, name)
        if code != 0 or "None" in out:
            rig.setup_failed(out)
    time.sleep(0.5)
    readme, plain, profiled = (
        sum(value is not None for value in c.get_many([info.key for info in c.scan(prefix)]))
        for prefix in ("readme/", "plain/", "profiled/")
    )
rig.verdict(
    readme or plain or profiled,
    f"delivered again: {readme} of 10 runs of the README's example, "
    f"{plain} of a trainer's 200 rollouts, {profiled} of 200 under cProfile",
)
