"""Two nodes are cut from the other three, one after the other, while keys are overwritten and
removed. The cut ends, and a machine is lost. Looks for writes that keep failing in the cut, and for
keys that have gone back in time. --control makes no cut.
"""

# marks: cores=2

import contextlib
import itertools
import threading
import time

import leasehold
from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(5, 16, rejoin_wait="10m", each=lambda i: {"group": 5000 + i}, **rig.LEAN)
keys = [f"k{i}" for i in range(400)]
allowed = {key: {None} for key in keys}  # The last confirmed value, and those in doubt since.
wrong, failed_at, stop = [], [0.0], threading.Event()


def read(client, key):
    with contextlib.suppress(leasehold.Unavailable):
        value = client.get(key)
        if (value := value and bytes(value)) not in allowed[key]:
            wrong.append((key, value))
        return True


def work(own):
    client = cluster.client(timeout=0.5)
    for turn, key in enumerate(itertools.cycle(own)):
        if stop.wait(0.01):
            return
        read(client, key)
        value = b"%d" % turn if turn % 3 else None
        allowed[key].add(value)
        try:
            client.put(key, value, keep=True) if value else client.remove(key)
            allowed[key] = {value}
        except leasehold.Unavailable:
            failed_at[0] = time.monotonic()


def cut(one):
    drops = "".join(
        f"meta skgid {a.group} tcp dport {b.port} drop; "
        for other in cluster.nodes[2:]
        for a, b in itertools.permutations((one, other))
    )
    hook = "type filter hook output priority 0;"
    rig.nft(f"table inet cut {{ chain of{one.group} {{ {hook} {drops} }}; }}")


workers = [threading.Thread(target=work, args=(keys[i::16],)) for i in range(16)]
for worker in workers:
    worker.start()
if not rig.CONTROL:
    cut(cluster.nodes[0])
    cluster.until(lambda view: not all(member["up"] for member in view["members"]))
    cut(cluster.nodes[1])
failed_at[0] = time.monotonic()
went_on = rig.until(lambda: time.monotonic() > failed_at[0] + 4, 40)
stop.set()
for worker in workers:
    worker.join()
if not rig.CONTROL:
    rig.nft("delete table inet cut")
cluster.settle()
cluster.nodes[2].lose()
client = cluster.client(timeout=10)
unread = sum(not read(client, key) for key in keys)
rig.verdict(
    not went_on or wrong or unread, f"went on: {went_on}; wrong: {wrong[:3]}; unread: {unread}"
)
