"""On Python 3.11 under cProfile, a harmless signal handler that runs as a counted get returns spins
for ever.
--control: no profiler.
"""

import subprocess
import sys

from tests.bugs import rig

cluster = rig.Cluster(2, 32, **rig.FEW_THREADS)
READER = f"""
import cProfile, leasehold, random, signal, time
c = leasehold.Client({cluster.addresses!r})
signal.signal(signal.SIGALRM, lambda number, frame: None)
if {not rig.CONTROL}: profile = cProfile.Profile(); profile.enable()
end = time.time() + 10
while time.time() < end:
    c.put("k", b"x", reads=1)
    signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 2e-4))
    assert c.get("k") == b"x"
signal.setitimer(signal.ITIMER_REAL, 0)
"""
reader = subprocess.Popen([sys.executable, "-c", READER])
try:
    if reader.wait(20) != 0:
        rig.setup_failed("the reader failed")
except subprocess.TimeoutExpired:
    reader.kill()
    rig.verdict(True, "a loop of 10 s was still running after 20 s")
rig.verdict(False, "the loop ended")
