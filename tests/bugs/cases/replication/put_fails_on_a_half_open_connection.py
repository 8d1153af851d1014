"""A connection is reset at the node's end only, just as the node answers a write. The client never
sends on it again, so it never learns that. The call waits out its whole timeout and fails, though
the cluster is whole and a new connection would be answered at once. --control: there is no reset.
"""

import os
import subprocess
import threading
import time

import leasehold
from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(2, 32, **rig.LEAN)
head, tail = cluster.chains()[0]
tag = cluster.tags()(cluster.nodes.index(head), cluster.nodes.index(tail))
client = cluster.client(transport="tcp", timeout=20)
client.put(f"{tag}first", b"value")
if not rig.CONTROL:
    sockets = subprocess.check_output(["ss", "-Htnp", f"dport = :{head.port}"], text=True)
    own = (line.split()[3] for line in sockets.splitlines() if f"pid={os.getpid()}," in line)
    ports = ", ".join(address.rpartition(":")[2] for address in own)
    rig.nft(
        "table inet cut { chain out { type filter hook output priority 0; "
        f"tcp sport {head.port} tcp dport {{ {ports} }} tcp flags psh reject with tcp reset; }}; }}"
    )
    threading.Timer(0.5, rig.nft, ["flush ruleset"]).start()
tail.pause()  # For 0.1 s, so that TCP acknowledges the request before its answer.
threading.Timer(0.1, tail.resume).start()
began = time.monotonic()
try:
    outcome = client.put(f"{tag}second", b"value")
except leasehold.Unavailable as error:
    outcome = error
seconds = time.monotonic() - began
rig.verdict(isinstance(outcome, Exception), f"after {seconds:.1f} s the put gave {outcome!r}")
