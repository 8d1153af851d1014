"""One of three etcd members is rebuilt and comes up as an empty etcd of its own; the other two keep
their quorum and data. The editor loses its etcd connections for a second, turns to that URL, and
copies the map there. It then serves, for good, values that the other nodes have overwritten.
--control: that member stays down.
"""

import subprocess
import time
import types

import leasehold as lh
from tests.bugs import rig
from tests.rig.etcd import etcd_command

urls, peers = ([f"http://{rig.free_address()}" for _ in range(3)] for _ in range(2))


def member(i, cluster):
    return rig.spawn(
        *etcd_command(urls[i], rig.folder(), {f"e{j}": peers[j] for j in cluster}, f"e{i}"),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def etcdctl(url, *words):
    return subprocess.run(
        ["etcdctl", "--endpoints", url, "--command-timeout=1s", *words],
        capture_output=True,
        text=True,
        check=False,
    )


members = [member(i, range(3)) for i in range(3)]
rig.until(lambda: all(etcdctl(url, "get", "x").returncode == 0 for url in urls), 30, "etcd's start")
# A follower goes, so that there is no election.
lost = next(
    i for i in range(3) if etcdctl(urls[i], "endpoint", "status").stdout.split(", ")[4] == "false"
)
routes = [[rig.Proxy(url[7:]) for url in urls] for _ in range(3)]
k = rig.Cluster(
    3,
    32,
    etcd=types.SimpleNamespace(url=None),
    each=lambda i: {"etcd": ",".join(f"http://{p.address}" for p in routes[i])},
)
keys = [f"k{i}" for i in range(300)]
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
members[lost].kill()
members[lost].wait()
time.sleep(2)
if not rig.CONTROL:
    member(lost, [lost])
    rig.until(
        lambda: etcdctl(urls[lost], "get", "x").returncode == 0, 20, "the rebuilt member's start"
    )
editor = next(i for i, node in enumerate(k.nodes) if node.stats()["cluster"]["editor"])
reader = lh.Client(k.nodes[editor].address, timeout=2)
for i, proxy in enumerate(routes[editor]):
    proxy.on_request = lambda data, ok=i == lost: ok
time.sleep(1)
for proxy in routes[editor]:
    proxy.on_request = lambda data: True
time.sleep(8)
writer = lh.Client(k.nodes[editor - 1].address, timeout=5)
acked = [
    key
    for key, r in zip(
        keys,
        writer.put_many(dict.fromkeys(keys, b"new"), keep=True, return_exceptions=True),
        strict=False,
    )
    if not isinstance(r, Exception)
]
time.sleep(3)
for node in k.nodes:
    v = rig.until(lambda: node.stats()["cluster"], 2) or {}
    rig.say(
        node.address,
        "editor:",
        v.get("editor"),
        "epoch:",
        v.get("epoch"),
        "up:",
        [m["up"] for m in v.get("members", [])],
    )
stale = reader.get_many(acked, return_exceptions=True).count(b"old")
rig.verdict(
    stale, f"{stale} of {len(acked)} acknowledged overwrites still read as the old value 3 s later"
)
