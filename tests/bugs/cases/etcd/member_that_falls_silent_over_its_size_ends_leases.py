"""Each node has two URLs of etcd. The one in use falls silent as it is asked for its list of
members. The node waits there until its lease has ended. --control: it falls silent at a poll.
"""

# marks: cores=2

import threading

from tests.bugs import rig

etcd = rig.Etcd()
TRIGGER = b"/map/head" if rig.CONTROL else etcd.url.encode()


class TwoWays:
    def __init__(self):
        self.proxies = [rig.Proxy(etcd.url), rig.Proxy(etcd.url)]
        self.urls = ",".join(f"http://{proxy.address}" for proxy in self.proxies)
        self.silent, self.polls_since = None, 0

    def arm(self):
        for proxy in self.proxies:
            proxy.on_request = proxy.on_reply = lambda data, proxy=proxy: self.carry(proxy, data)

    def carry(self, proxy, data):
        if not self.silent and TRIGGER in data:
            self.silent = proxy
        if self.silent is proxy:
            threading.Event().wait()
        self.polls_since += bool(self.silent) and b"/map/head" in data


def leases():
    return set(etcd.ctl("lease", "list").stdout.splitlines()[1:])


ways = [TwoWays() for _ in range(4)]
cluster = rig.Cluster(4, 16, etcd=etcd, each=lambda i: {"etcd": ways[i].urls}, **rig.LEAN)
rig.until(lambda: len(leases()) == len(ways), 30, "one lease for each node")
before = leases()
for way in ways:
    way.arm()
rig.until(lambda: all(way.polls_since >= 30 for way in ways), 60, "polls at the other URL")
ended = before - leases()
rig.verdict(ended, f"{len(ended)} of {len(before)} leases ended")
