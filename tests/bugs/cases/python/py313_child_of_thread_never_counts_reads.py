"""On Python 3.13 and 3.14, a worker that was forked from a thread other than the main one (as
multiprocessing.Pool does for each worker that it replaces), and that imports leasehold itself,
counts none of its reads. Every reads=1 object is delivered again. No signal and no fault.
--control uses the pool's first worker, which the main thread forked.
"""

import time

import leasehold
from tests.bugs import rig

PROGRAM = """
import multiprocessing, sys, warnings
warnings.simplefilter("ignore", DeprecationWarning)

def consume(address):
    import leasehold
    with leasehold.Client(address) as c:
        for i in range(100):
            rollout = c.get(f"rollout/{i}")
            c.put(f"reward/{i}", b"%d" % len(rollout))
    return i + 1

with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
    if sys.argv[2] != "True":
        pool.apply(int)  # The pool's own thread forks the next worker.
    print(pool.apply(consume, [sys.argv[1]]))
"""


KEYS = [f"rollout/{i}" for i in range(100)]
node = rig.Node(256, segment=None)
with leasehold.Client(node.address) as c:
    c.put_many(dict.fromkeys(KEYS, bytes(27_000)), reads=1)
    code, out = rig.user_program(PROGRAM, node.address, rig.CONTROL)
    if code != 0 or out.split() != ["100"]:
        rig.setup_failed(f"the worker did not read all the objects: {out}")
    time.sleep(0.5)
    again = sum(value is not None for value in c.get_many(KEYS))
rig.verdict(again, f"{again} of 100 reads=1 objects that a worker had read were delivered again")
