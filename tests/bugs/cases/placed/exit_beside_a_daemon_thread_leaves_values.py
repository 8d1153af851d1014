"""A script that Ctrl-C ends in put_many_under leaves its kept values, if it has a daemon thread.

That thread keeps the script's globals, so the client is never dropped, and no one waits for the
removals. --control has no such thread.
"""

import signal
import subprocess
import time

from tests.bugs import rig

SCRIPT = """
import leasehold, signal, sys, threading, time

def beat():
    while True:
        time.sleep(1)

signal.signal(signal.SIGINT, signal.default_int_handler)
client = leasehold.Client(sys.argv[1])
if sys.argv[2] == "False":
    threading.Thread(target=beat, daemon=True).start()
client.put_many_under("job/", [bytes(4096)] * 40_000, keep=True, wait=60)
"""


def main():
    node = rig.Node(128, max_objects=100_000)
    script = rig.python(SCRIPT, node.address, rig.CONTROL, stderr=subprocess.DEVNULL)
    rig.until(lambda: node.stats()["room_waiters"], 30, "the batch's wait")
    script.send_signal(signal.SIGINT)
    script.wait(30)
    time.sleep(1)
    left = node.client().remove_prefix("job/")
    return not left, f"{left} kept values were left, whose keys no one was given"


rig.run(main)
