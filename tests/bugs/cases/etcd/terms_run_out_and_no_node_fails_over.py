"""etcd is emptied. On their way to it, the nodes' votes are made to say that their terms are nearly
used up, in the place of a million changes. A node is then killed. Looks for puts that
go on failing. --control leaves half a million terms.
"""

# marks: open

import contextlib
import struct

from tests.bugs import rig

LAST_TERM = (1 << 20) - 1


class Ager(rig.Proxy):
    change = None

    def pump(self, source, sink, hook):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(self.change(data) if self.change and hook == "on_request" else data)
        sink.close()


def age(data):
    """A vote's highest term is followed by its count of losses."""
    aged = struct.pack("<I", LAST_TERM // 2 if rig.CONTROL else LAST_TERM - 8)
    for top in range(term, term + 50):
        data = data.replace(struct.pack("<IQ", top, 0), aged + bytes(8))
    return data


etcd = rig.Etcd()
url, proxy = etcd.url, Ager(etcd.url)
etcd.url = f"http://{proxy.address}"
cluster = rig.Cluster(3, 16, etcd=etcd, **rig.LEAN)
etcd.url = url
term = cluster.c.put("k", b"v", keep=True) >> 44
epoch = cluster.view()["epoch"]
proxy.change = age
etcd.empty()
rig.until(lambda: cluster.view()["epoch"] > epoch + 1000, 40, "the map's return")
proxy.change = None
if cluster.client(timeout=30).put("k", b"v", keep=True) >> 44 < LAST_TERM // 2:
    rig.setup_failed("the votes were not changed")
cluster.nodes[0].kill()
client, keys = cluster.client(timeout=1), [f"k{i}" for i in range(30)]
went_on = rig.until(lambda: not rig.fill(client, keys, b"v"), 60 if rig.CONTROL else 8)
rig.verdict(not went_on, str(cluster.brief()))
