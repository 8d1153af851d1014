"""Objects have reads=2 and exactly two readers, and neither crashes. A connection of the first is
reset once while its lookups are answered. It asks again, reads and counts. The grants that it never
got still stand for the last reads, so the second is Unavailable. --control: no reset.
"""

import os
import subprocess
import threading
import time

from tests.bugs import rig

cluster = rig.Cluster(2, 64, **rig.FEW_THREADS)
keys = [f"rollout/{i}" for i in range(100)]
first = cluster.client(transport="tcp")
cluster.c.put_many(dict.fromkeys(keys, b"value"), reads=2)
first.contains_many(keys)
node = cluster.nodes[0]
got = []
port = node.port
thread = threading.Thread(target=lambda: got.extend(first.get_many(keys)))
if not rig.CONTROL:  # The node's next answer on this process's open connections meets a reset.
    sockets = subprocess.check_output(["ss", "-Htnp", f"dport = :{port}"], text=True).splitlines()
    own = ", ".join(s.split()[3].rpartition(":")[2] for s in sockets if f"pid={os.getpid()}," in s)
    rig.nft(
        "table inet cut { chain in { type filter hook input priority 0; "
        f"tcp sport {port} tcp dport {{ {own} }} reject with tcp reset; }}; }}"
    )
thread.start()
time.sleep(0.1)
if not rig.CONTROL:
    rig.nft("delete table inet cut")
thread.join()
if got != [b"value"] * 100:
    rig.setup_failed("the first reader lacks some")
time.sleep(2)
began = time.monotonic()
second = cluster.client(transport="tcp").get_many(keys, return_exceptions=True)
bad = [each for each in second if each != b"value"]
rig.verdict(
    bad,
    f"the second reader lacks {len(bad)} of 100 after {time.monotonic() - began:.1f} s: {bad[:1]}",
)
