"""Three copies. The proxy before a chain's last node hangs, so that node takes bytes and answers
nothing. The sound middle copy is taken out for it, and a put fails its timeout of 10 s.
--control: the proxy before the middle copy hangs.
"""

import ctypes
import re
import time

from tests.bugs import rig

proxies = []


def behind_proxy(_):
    address = rig.free_address()
    proxies.append(rig.Proxy(address))
    return {"listen": address, "advertise": proxies[-1].address}


cluster = rig.Cluster(6, 32, copies=3, each=behind_proxy, **rig.LEAN)
cluster.settle(quiet=2)
ring = cluster.members()
neighbours = set(zip(ring, ring[1:] + ring[:1], strict=False))
chains = [tuple(map(cluster.nodes.index, chain)) for chain in cluster.chains()]
xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
tags = {
    chains[xxh3(tag, len(tag)) % len(chains)]: tag for tag in (b"t%d" % i for i in range(30000))
}
fitting = [chain for chain in tags if chain[1:] in neighbours]
if not fitting:
    rig.missed_moment("no middle copy is the one that pings its tail")
head, middle, tail = fitting[0]
key, client = b"{%s}" % tags[fitting[0]], cluster.client(transport="tcp")
client.put(key, b"x")

hung, seen = middle if rig.CONTROL else tail, len(cluster.nodes[head].logged())
proxies[hung].on_request = lambda data: time.sleep(999)
began = time.monotonic()
failed = rig.fill(client, [key], b"y")
took = time.monotonic() - began
out = re.findall(r"at (\S+) is down: it stalls", cluster.nodes[head].logged()[seen:])
names = ["the hung node" if each == cluster.nodes[hung].address else "a sound node" for each in out]
rig.verdict(failed, f"the put {'failed' if failed else 'ended'} after {took:.1f} s; out: {names}")
