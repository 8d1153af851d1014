"""Starts three nodes, and an etcd of three members. Its follower `lost` is to be replaced."""

import subprocess
import time
import types

import leasehold as lh
from tests.bugs import rig
from tests.rig.etcd import etcd_command

urls, peers = ([f"http://{rig.free_address()}" for _ in range(3)] for _ in range(2))


def place(i, cluster, folder):
    return f"{folder}/data", {f"e{j}": peers[j] for j in cluster}, f"e{i}"


def member(i, cluster, folder, *flags):
    command = etcd_command(urls[i], *place(i, cluster, folder))
    return rig.spawn(*command, *flags, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def etcdctl(url, *words):
    command = ["etcdctl", "--endpoints", url, *words]
    return subprocess.run(command, capture_output=True, text=True, check=False)


folders = [rig.folder() for _ in range(3)]
members = [member(i, range(3), folders[i]) for i in range(3)]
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
    **rig.LEAN,
)
keys = [f"k{i}" for i in range(300)]
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)


def judge_a_turn_to_it():
    rig.until(lambda: etcdctl(urls[lost], "get", "x").returncode == 0, 20, "the member's start")
    number = next(i for i, node in enumerate(k.nodes) if not node.stats()["cluster"]["editor"])
    reader = lh.Client(k.nodes[number].address, timeout=2)
    reader.get(keys[0])
    for i, proxy in enumerate(routes[number]):
        proxy.on_request = lambda data, ok=i == lost: ok
    time.sleep(1)
    for proxy in routes[number]:
        proxy.on_request = lambda data: True
    time.sleep(7)
    writer = lh.Client(k.nodes[number - 1].address, timeout=5)
    results = writer.put_many(dict.fromkeys(keys, b"new"), keep=True, return_exceptions=True)
    acked = [key for key, r in zip(keys, results, strict=True) if not isinstance(r, Exception)]
    time.sleep(3)
    for node in k.nodes:
        v = rig.until(lambda: node.stats()["cluster"], 2) or {}
        up = [m["up"] for m in v.get("members", [])]
        rig.say(node.address, "editor:", v.get("editor"), "epoch:", v.get("epoch"), "up:", up)
    stale = reader.get_many(acked, return_exceptions=True).count(b"old")
    rig.verdict(
        stale, f"{stale} of {len(acked)} acknowledged overwrites read as the old value 3 s later"
    )
