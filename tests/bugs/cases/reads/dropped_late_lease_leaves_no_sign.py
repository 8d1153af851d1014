"""A reader reads a reads=1 value under a lease, and a rival gets the value before that lease is
dropped. Both go on with the value, and nothing says so: no error, no warning, and no line in a log.
The control has no rival.
"""

# marks: open

from tests.bugs import rig

READER = """
import sys, leasehold
lease = leasehold.Client(sys.argv[1]).lease("key")
value = lease.read()
rivals = leasehold.Client(sys.argv[1]).get("key") if sys.argv[2] == "rival" else None
del lease
print([value, rivals].count(b"rollout"))
"""

node = rig.Node(32, **rig.LEAN)
node.client().put("key", b"rollout", reads=1)
logged = node.logged()
code, output = rig.user_program(READER, node.address, "alone" if rig.CONTROL else "rival")
rig.verdict(
    code == 0 and output.strip() == "2" and node.logged() == logged,
    f"the program counted its readers, and all that it printed was {output.strip()!r}",
)
