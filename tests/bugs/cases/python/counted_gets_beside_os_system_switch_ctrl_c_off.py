"""A trainer's main thread gets rollouts with reads=1, while a second thread runs `os.system` now
and then, as for nvidia-smi or rsync. `system` saves the SIGINT handler, ignores the signal, and
puts the saved one back, and each count swaps that handler too. Once the two interleave, SIGINT
stays ignored for the life of the process, long after both have stopped. --control puts with no
`reads`.
"""

# marks: open

import signal
import subprocess
import time

from tests.bugs import rig

TRAINER = """
import leasehold, os, signal, sys, threading, time

signal.signal(signal.SIGINT, signal.default_int_handler)
c, options = leasehold.Client(sys.argv[1]), {} if sys.argv[2] == "True" else {"reads": 1}

def monitor():
    for _ in range(40):
        os.system("sleep 0.02")
        time.sleep(0.02)

thread = threading.Thread(target=monitor)
thread.start()
while thread.is_alive():
    c.put(f"rollout/{os.getpid()}", b"tokens", **options)
    c.get(f"rollout/{os.getpid()}")
time.sleep(0.2)
print("ready", flush=True)
c.get("never", wait=60)
"""
node, deaf = rig.Node(64, **rig.FEW_THREADS), 0
for _ in range(5):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "bufsize": 0}
    trainer = rig.python(TRAINER, node.address, rig.CONTROL, **pipes)
    rig.ready(trainer)
    for _ in range(3):
        time.sleep(0.3)
        trainer.send_signal(signal.SIGINT)
    try:
        trainer.wait(3)
    except subprocess.TimeoutExpired:
        deaf += 1
        trainer.kill()
rig.verdict(deaf, f"{deaf} of 5 trainers ignored three Ctrl-Cs in a waiting get")
