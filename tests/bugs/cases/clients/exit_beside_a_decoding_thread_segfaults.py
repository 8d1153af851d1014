"""Before Python 3.14, a program ends with SIGSEGV if it exits while a daemon thread is in
`tensors.get`.

Prefetching threads read rollouts of plain lists and dicts. The program also drops objects that are
in a cycle and hold a temporary file, so the collector runs Python code, here within the decoder.
--control closes those files itself.
"""

from collections import Counter

from leasehold import tensors
from tests.bugs import rig

RUNS = 40
PROGRAM = """
import sys, tempfile, threading, time
import leasehold
from leasehold import tensors

client = leasehold.Client(sys.argv[1])

class Episode:
    def __init__(self):
        self.log, self.on_step = tempfile.NamedTemporaryFile(dir=sys.argv[2]), self.step
        if sys.argv[3] == "True":
            del self.log

    def step(self):
        pass

def prefetch():
    while True:
        Episode()
        tensors.get(client, "rollout")

for _ in range(3):
    threading.Thread(target=prefetch, daemon=True).start()
time.sleep(0.1)
"""

node = rig.Node(32, **rig.FEW_THREADS)
tensors.put(node.client(), "rollout", [{"tokens": [i, 2], "reward": 0.5} for i in range(1000)])
folder = rig.folder()
codes = Counter(
    rig.user_program(PROGRAM, node.address, folder, rig.CONTROL)[0] for _ in range(RUNS)
)
rig.verdict(set(codes) != {0}, f"the exit codes of {RUNS} runs: {dict(codes)}")
