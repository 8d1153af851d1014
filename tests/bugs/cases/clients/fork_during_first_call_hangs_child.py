"""A child that is forked while another thread makes the process's first call hangs for ever.

The program opens a client, starts a thread that uses it, and forks four workers that use it too,
as a trainer does with a weights thread and a DataLoader. The control makes one call before all
that.
"""

import concurrent.futures

from tests.bugs import rig

PROGRAM = """
import multiprocessing, multiprocessing.popen_fork, sys, threading, time
import leasehold
c = leasehold.Client(sys.argv[1], timeout=0.5)
if sys.argv[2] == "True":
    c.get("weights")
fork = multiprocessing.get_context("fork")
workers = [fork.Process(target=c.put, args=(f"rollout/{i}", b"x")) for i in range(4)]
threading.Thread(target=c.get, args=("weights",)).start()
for worker in workers:
    worker.start()
end = time.time() + 3
for worker in workers:
    worker.join(max(0, end - time.time()))
hung = [worker for worker in workers if worker.is_alive()]
for worker in hung:
    worker.kill()
print(len(hung))
"""
node = rig.Node(64, segment=None)
runs = 40
with concurrent.futures.ThreadPoolExecutor(2) as pool:
    results = [
        *pool.map(
            lambda _: rig.user_program(PROGRAM, node.address, rig.CONTROL, timeout=15), range(runs)
        )
    ]
if any(code != 0 for code, _ in results):
    rig.setup_failed(next(out for code, out in results if code != 0))
hung = [int(out.split()[-1]) for _, out in results]
rig.verdict(
    sum(hung),
    f"{sum(map(bool, hung))} of {runs} programs had a worker that hung ({sum(hung)} of "
    f"{4 * runs} workers), with timeout=0.5",
)
