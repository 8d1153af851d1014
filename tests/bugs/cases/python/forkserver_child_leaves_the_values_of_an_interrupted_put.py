"""A sampler that `multiprocessing` started by forkserver has a global client, and Ctrl-C ends its
put_many_under. The end of a Python process should wait for the removal of what that put stored. The
hook for it is set only in a child that forked after `import leasehold`, and this one imports it
later, so kept values stay whose keys no one was given. --control starts it by fork.
"""

# marks: open

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from tests.bugs import rig

SCRIPT = """
import leasehold, multiprocessing, signal, sys

def sample(address):
    global client
    signal.signal(signal.SIGINT, signal.default_int_handler)
    client = leasehold.Client(address)
    client.put_many_under("job/", [bytes(4096)] * 40_000, keep=True, wait=60)

if __name__ == "__main__":
    child = multiprocessing.get_context(sys.argv[2]).Process(target=sample, args=(sys.argv[1],))
    child.start()
    print("ready", child.pid, flush=True)
    child.join()
"""
node, script = rig.Node(128, max_objects=100_000), Path(rig.folder(), "sampler.py")
script.write_text(SCRIPT)
pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "bufsize": 0}
method = "fork" if rig.CONTROL else "forkserver"
parent = rig.spawn(sys.executable, script, node.address, method, **pipes)
child = int(rig.ready(parent))
rig.until(lambda: node.stats()["room_waiters"], 30, "the batch's wait")
os.kill(child, signal.SIGINT)
parent.wait(30)
time.sleep(1)
left = node.client().remove_prefix("job/")
rig.verdict(left, f"{left} kept values were left, whose keys no one was given")
