"""A node crashes while a rollback removes its prefix. That node's partner is lost with the loader
while it stores, and both nodes return. Looks for a save that takes the fragment for the whole.
--control: the first node crashes just before the rollback.
"""

import ctypes
import subprocess

import leasehold
from tests.bugs import rig

MARK = b"job4/~loading"  # Its partition is among the last to be removed.
cluster, folder = rig.Cluster(4, 128, lease_ttl="3s", **rig.LEAN), rig.folder()
c = cluster.c
sample = [*rig.keep_all(c, [f"job4/{n}" for n in range(150_000)], 64)][:30]
c.save("job4/", folder)
xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
first, partner = cluster.chains()[xxh3(MARK, len(MARK)) % 4096]


def await_down(node):
    cluster.until(
        lambda view: all(m["address"] != node.address for m in view["members"] if m["up"])
    )


if rig.CONTROL:
    first.kill()
    await_down(first)
command = rig.BINARY, "load", folder, "--replace", "--address", cluster.addresses
loader = rig.spawn(*command, stderr=subprocess.DEVNULL)
while not c.contains(MARK) and loader.poll() is None:
    pass
first.kill()
while any(map(c.contains, sample)) and loader.poll() is None:
    pass
while sum(map(c.contains, sample)) < 3 and loader.poll() is None:
    pass
loader.kill()
if not c.contains(MARK) or all(map(c.contains, sample)):
    rig.missed_moment("the load had ended")
partner.lose()
await_down(partner)
partner.start(wait=False)
first.start()
cluster.settle()
try:
    saved = c.save("job4/", folder)
except leasehold.InvalidArgument:
    saved = None
rig.verdict(saved, f"the fragment's save gave {saved}")
