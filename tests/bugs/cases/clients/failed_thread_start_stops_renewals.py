"""If a client's background thread cannot start once, it never starts, and open views are
overwritten.

The process is at its limit of threads (RLIMIT_NPROC) for the client's first call only. Later it
holds a view for two lease TTLs. The control sets no limit. As root, the user's program runs as
"nobody", since the limit does not bind root; it has its shared memory by the cluster's secret.
"""

import os

from tests.bugs import rig

PROGRAM = """
import os, resource, sys, time
import leasehold
if os.getuid() == 0:
    os.setuid(65534)
c = leasehold.Client(sys.argv[1], secret=sys.argv[2], transport="shm")
usual = resource.getrlimit(resource.RLIMIT_NPROC)
if sys.argv[3] == "False":
    resource.setrlimit(resource.RLIMIT_NPROC, (1, usual[1]))
try:
    c.put("shard", b"a" * 100_000)
except Exception as error:
    print("the first put raised", repr(error))
resource.setrlimit(resource.RLIMIT_NPROC, usual)
c.put("shard", b"a" * 100_000)
view = c.lease("shard").view()
time.sleep(4)
for i in range(2000):
    c.put(f"other/{i}", b"z" * 100_000)
print("the open view holds", bytes(view[:4]))
"""
rig.needs_root()
secret = os.urandom(16).hex()
path = f"{rig.folder()}/secret"
with open(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
    file.write(secret)
node = rig.Node(64, lease_ttl="2s", secret_file=path, segment=None)
code, out = rig.user_program(PROGRAM, node.address, secret, rig.CONTROL)
if code != 0:
    rig.setup_failed(out[-400:])
rig.verdict("b'aaaa'" not in out, "; ".join(out.splitlines()))
