"""A node has --etcd-user, and etcd's authentication is off. The node tries to log in before every
call. It must also log in once etcd has users. --control: it has them from the start.
"""

from collections import Counter

from tests.bugs import rig

etcd = rig.Etcd()
if rig.CONTROL:
    etcd.add_user()
proxy = rig.Proxy(etcd.url)
user = {"etcd": f"http://{proxy.address}", "etcd_user": "cache", "etcd_password": "cache-password"}
cluster = rig.Cluster(2, 16, etcd=etcd, each=lambda i: user, **rig.LEAN)
seen = Counter()
proxy.on_request = lambda data: seen.update(
    logins=data.count(b"cache-password"), polls=data.count(b"/map/head")
)
rig.until(lambda: seen["polls"] >= 30, 30, "thirty polls")
counted = dict(seen)
if not rig.CONTROL:
    etcd.add_user()
cluster.nodes[1].kill()
edits = cluster.until(lambda view: not all(member["up"] for member in view["members"]))
rig.verdict(counted["logins"] >= 15 or not edits, f"{counted}; edits with users: {bool(edits)}")
