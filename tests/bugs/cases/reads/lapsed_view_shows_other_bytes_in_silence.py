"""A reader has an array over a view, with no `with`. Its node pauses for longer than the lease, so
the renewals fail, and the key is then replaced. The array shows another object's bytes, with no
error and no warning, though the reader ran throughout. The control has no pause.
"""

# marks: open

import subprocess
import time

from tests.bugs import rig

READER = """
import sys, numpy as np, leasehold
array = np.frombuffer(leasehold.Client(sys.argv[1]).lease("shard").view(), np.uint8)
print("ready", flush=True)
input()
print(sorted(set(array.tolist())), flush=True)
"""

node = rig.Node(32, lease_ttl="1s", **rig.FEW_THREADS)
client = node.client()
client.put("shard", b"\1" * rig.MiB)
pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
reader = rig.python(READER, node.address, bufsize=0, **pipes)
rig.ready(reader)
if not rig.CONTROL:
    node.pause()
time.sleep(3)
node.resume()
client.remove("shard")
rig.churn(client, 64)
seen, said = reader.communicate(b"\n", timeout=30)
is_silent = reader.returncode == 0 and not said
rig.verdict(
    is_silent and seen.strip() != b"[1]",
    f"an array of ones shows the values {seen.decode().strip()}; its process said {said}",
)
