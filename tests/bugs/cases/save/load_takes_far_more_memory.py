"""24 values of 32 MiB, the size of a large model's shards, are saved and loaded by TCP. Looks for a
call that takes over twice the documented memory. --control has values of 1 MiB.
"""

# marks: open

from tests.bugs import rig

PROGRAM = """
import re, sys, leasehold
peak = lambda: int(re.search(r"VmHWM:\\s+(\\d+)", open("/proc/self/status").read())[1]) // 1024
c = leasehold.Client(sys.argv[1], transport="tcp")
c.contains("x")
before = peak()
c.save("job/", sys.argv[2]) if sys.argv[3] == "save" else c.load(sys.argv[2], replace=True)
print(peak() - before)
"""

node, folder, mib = rig.Node(1024), rig.folder(), 1 if rig.CONTROL else 32
rig.fill(node.client(), (f"job/{n}" for n in range(24)), bytes(mib * rig.MiB), keep=True)
allowed = {"save": 64, "load": 64 + mib}
took = {call: int(rig.user_program(PROGRAM, node.address, folder, call)[1]) for call in allowed}
rig.verdict(any(took[call] > 2 * allowed[call] for call in took), f"{took} MiB, for {allowed}")
