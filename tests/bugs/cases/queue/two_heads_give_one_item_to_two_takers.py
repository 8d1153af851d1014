"""A network split leaves the editor alone with etcd; the other three vouch for each other. A live
taker on each side gets the same items. --control: no split.
"""

# marks: cores=2

import multiprocessing as mp
import os
import time

import leasehold as lh
from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(4, 32, each=lambda i: {"group": 5000 + i}, **rig.FEW_THREADS)
q = cluster.client().queue("q")
for i in range(200):
    q.put(b"%d" % i)
alone = next(node for node in cluster.nodes if node.stats()["cluster"]["editor"])
rest = [n for n in cluster.nodes if n is not alone]


def port(a):
    return a.rsplit(":", 1)[1]


ports, gids = ",".join(port(n.address) for n in rest), ",".join(str(n.group) for n in rest)
rules = f"""table inet split {{ chain out {{ type filter hook output priority 0;
 meta skgid {{ {gids} }} tcp dport {{ {port(cluster.etcd.url)}, {port(alone.address)} }} drop
 meta skgid {alone.group} tcp dport {{ {ports} }} drop
}}
}}"""
ctx = mp.get_context("fork")
out, done, go = ctx.Queue(), ctx.Event(), ctx.Event()


def taker(node):
    os.setgid(node.group)
    q, held, items = lh.Client(node.address, transport="tcp", timeout=3).queue("q"), [], []
    go.wait()
    end = time.time() + 10
    while time.time() < end:
        try:
            held.append(q.take(200, wait=0.5))
            items += [bytes(v) for v in held[-1].values]
        except lh.Error:
            pass
    out.put(items)
    done.wait()


takers = [ctx.Process(target=taker, args=(n,), daemon=True) for n in (alone, rest[0])]
for t in takers:
    t.start()
if not rig.CONTROL:
    rig.nft(rules)
time.sleep(6)
go.set()
a, b = set(out.get(timeout=40)), set(out.get(timeout=40))
done.set()
rig.verdict(
    a & b,
    f"the two live takers hold {len(a)} and {len(b)} of 200 items, {len(a & b)} of them the same",
)
