"""A queue imports leasehold.tensors, leasehold._buffers and NumPy inside its first take of arrays.
A worker that is forked while another thread is there hangs for ever on the module's import lock,
in its own take.
--control imports those two modules first.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import leasehold
from tests.bugs import rig

PROGRAM = """
import faulthandler, multiprocessing, sys, threading, time, warnings
warnings.simplefilter("ignore", DeprecationWarning)
import numpy, leasehold
if sys.argv[2] == "True":
    import leasehold.tensors, leasehold._buffers
client = leasehold.Client(sys.argv[1], timeout=1)
queue = client.queue("rollouts")
queue.stats(), client.put("warm", b"x"), client.get("warm")  # The first calls are over.
with client.queue("empty").take() as batch:
    pass

def take():
    with queue.take(wait=1) as batch:
        [value] = batch.values
        batch.done()

def worker():
    faulthandler.dump_traceback_later(3)
    take()

thread = threading.Thread(target=take)
thread.start()
workers = [multiprocessing.get_context("fork").Process(target=worker) for _ in range(4)]
for each in workers:
    each.start()
thread.join()
end = time.monotonic() + 4
for each in workers:
    each.join(max(0, end - time.monotonic()))
print("hung", sum(each.is_alive() for each in workers), flush=True)
for each in workers:
    each.kill()
"""
RUNS = 10

node = rig.Node(256, segment=None)
with leasehold.Client(node.address) as c:
    c.queue("rollouts").put_many([{"tokens": np.arange(512)}] * 5 * RUNS)
    with ThreadPoolExecutor(2) as pool:
        outs = [
            out
            for _, out in pool.map(
                lambda _: rig.user_program(PROGRAM, node.address, rig.CONTROL), range(RUNS)
            )
        ]
if not all("hung " in out for out in outs):
    rig.setup_failed(outs)
counts = [int(out.rsplit("hung ", 1)[1].split()[0]) for out in outs]
if "--trace" in sys.argv:
    print(*outs, sep="\n")
in_import = sum("_bootstrap" in out and count > 0 for out, count in zip(outs, counts, strict=False))
rig.verdict(
    in_import,
    f"{in_import} of {RUNS} programs had a worker hung in an import ({sum(counts)} of "
    f"{4 * RUNS} workers hung)",
)
