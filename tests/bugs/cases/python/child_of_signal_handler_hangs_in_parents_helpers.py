"""A signal handler forks a child, which saves something and calls `sys.exit`. If the handler has
interrupted `weights.publish`, the child waits for ever for its parent's helpers.

--control: the child ends with `os._exit`, and so never returns into the call.
"""

from tests.bugs import rig

PROGRAM = """
import os, signal, sys, time
import leasehold, numpy
from leasehold import weights
address, control = sys.argv[1], sys.argv[2] == "True"
c, children = leasehold.Client(address), []
model = {f"layer{i}": numpy.ones(1 << 20) for i in range(16)}

def handler(*_):
    if (pid := os.fork()) == 0:
        c.put("saved", b"state")
        os._exit(0) if control else sys.exit(0)
    children.append(pid)
    if len(children) < 12:
        signal.setitimer(signal.ITIMER_REAL, 0.05)

signal.signal(signal.SIGALRM, handler)
signal.setitimer(signal.ITIMER_REAL, 0.05)
while len(children) < 12:
    weights.publish(c, "policy", model, wait=5)
end = time.time() + 15  # Longer than the client's timeout.
while children and time.time() < end:
    children = [pid for pid in children if os.waitpid(pid, os.WNOHANG)[0] == 0]
    time.sleep(0.1)
for pid in children:
    os.kill(pid, signal.SIGKILL)
print(len(children))
"""
cluster = rig.Cluster(3, 512, **rig.FEW_THREADS)
code, output = rig.user_program(PROGRAM, cluster.addresses, rig.CONTROL)
if code != 0:
    rig.setup_failed(f"exit code {code}: {output[-1500:]}")
hung = int(output.split()[-1])
rig.verdict(hung, f"{hung} of 12 children had not ended after 15 s")
