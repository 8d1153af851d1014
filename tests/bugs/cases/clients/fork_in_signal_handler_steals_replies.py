"""A worker that is forked by a signal handler reads its parent's connections.

A supervisor respawns its consumer from a SIGCHLD handler, while its main thread is blocked in
`put(wait=)` by TCP. The new consumer makes room at once, but it also takes the node's answer off
the parent's socket, so the put fails with Unavailable after wait + timeout. The control forks
the same consumer from a thread, at the same moment.
"""

from tests.bugs import rig

PROGRAM = """
import multiprocessing, os, signal, sys, threading, time
import leasehold
address, control = sys.argv[1], sys.argv[2] == "True"
c = leasehold.Client(address, transport="tcp", timeout=2)
c.put("config", b"1", keep=True)
rollout = bytes(40 << 20)
c.put("rollout/0", rollout, reads=1)  # Only one fits.
fork = multiprocessing.get_context("fork")

def consumer():
    c.remove("rollout/0")
    end = time.time() + 1
    while time.time() < end:  # It is busy with calls of its own.
        assert c.get("config") == b"1"

workers = []
def respawn(*_):
    if len(workers) == 1:
        workers.append(fork.Process(target=consumer))
        workers[-1].start()

if control:
    threading.Timer(0.3, respawn).start()
else:
    signal.signal(signal.SIGCHLD, respawn)
workers.append(fork.Process(target=time.sleep, args=(0.3,)))  # The first worker dies.
workers[0].start()
began = time.time()
try:
    c.put("rollout/1", rollout, reads=1, wait=2)
    outcome = "stored"
except leasehold.Error as error:
    outcome = repr(error)
took = time.time() - began
workers[-1].join()
print(f"{outcome} after {took:.1f} s; room was made: {not c.contains('rollout/0')}")
sys.exit(0 if outcome == "stored" and took < 2 else 1)
"""
runs, failed = 16, 0
for _ in range(runs):  # Parent and child race for the reply.
    node = rig.Node(64, segment=None)
    code, out = rig.user_program(PROGRAM, node.address, rig.CONTROL, timeout=20)
    print(out.strip()[-200:])
    failed += code != 0
    node.kill()
rig.verdict(failed, f"{failed} of {runs} puts failed though the forked consumer made room")
