"""Two nodes run on the reader's host. It makes a view of a reads=1 object of 5 MiB. Looks for the
reader's process ending with SIGSEGV. --control puts a kept object.
"""

from tests.bugs import rig

READER = """
import sys, leasehold
with leasehold.Client(sys.argv[1]).lease("key") as lease, lease.view() as view:
    print(view.zero_copy, len(bytes(view)))
"""

cluster = rig.Cluster(2, 64, host=None, **rig.FEW_THREADS)
cluster.c.put("key", bytes(5 * rig.MiB), **({"keep": True} if rig.CONTROL else {"reads": 1}))
code, output = rig.user_program(READER, cluster.addresses)
rig.verdict(code != 0, f"the reader ended with {code}: {output}")
