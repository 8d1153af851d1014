"""A signal handler that reads from a second client and closes it makes the interrupted call use
freed memory.

The main thread is blocked in `get(wait=)` on one client. A handler takes a reads=1 object from
another client, lets a thread that shares that client finish, and closes it. glibc's
MALLOC_PERTURB_ makes the use after free visible. The control runs the same function from a
thread, at the same moment.
"""

import os

from tests.bugs import rig

PROGRAM = """
import signal, sys, threading
import leasehold
c, other = leasehold.Client(sys.argv[1]), leasehold.Client(sys.argv[1])
other.put("last", b"1", reads=1)

def shut_down(*_):
    other.get("last")
    worker = threading.Thread(target=other.contains, args=("last",))
    worker.start()
    worker.join()
    other.close()

if sys.argv[2] == "True":
    threading.Timer(0.1, shut_down).start()
else:
    signal.signal(signal.SIGALRM, shut_down)
    signal.setitimer(signal.ITIMER_REAL, 0.1)
c.get("never", wait=0.5)
"""
node = rig.Node(64, segment=None)
os.environ.update(MALLOC_PERTURB_="165", GLIBC_TUNABLES="glibc.malloc.tcache_count=0")
codes = [rig.user_program(PROGRAM, node.address, rig.CONTROL, timeout=10)[0] for _ in range(5)]
bad = sum(code != 0 for code in codes)
rig.verdict(bad, f"{bad} of 5 programs crashed or hung: {codes}")
