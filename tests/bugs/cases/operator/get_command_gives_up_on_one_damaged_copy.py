"""With one bit of a value flipped on one copy, `leasehold get` exits 4 though the other copy is
intact, and Python's get reads it.
--control flips nothing.
"""

import mmap

from tests.bugs import rig

cluster = rig.Cluster(2, 128, **rig.LEAN)
nodes = cluster.nodes
client = cluster.client()
keys = [f"key{i:02}" for i in range(40)]
for key in keys:
    client.put(key, b"VAL" + rig.padded(key, 2000), keep=True)
with (
    open(nodes[0].settings["segment"], "r+b") as file,
    mmap.mmap(file.fileno(), 146 << 20) as memory,
):
    for key in keys:
        if not ((at := memory.find(b"VAL" + key.encode())) > 0):
            rig.setup_failed("value not found")
        memory[at + 20] ^= not rig.CONTROL
rig.say("Python:", rig.tally(client, {k: b"VAL" + rig.padded(k, 2000) for k in keys}))
failed = [done for key in keys if (done := cluster.cli("get", key)).returncode]
rig.verdict(
    bool(failed), f"the command failed for {len(failed)} of 40 keys {failed and failed[0].stderr}"
)
