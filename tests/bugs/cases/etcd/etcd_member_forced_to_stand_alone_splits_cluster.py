"""One of three etcd members is restarted with --force-new-cluster. It keeps its data and its
cluster id, and the other two keep their quorum. A node that reaches only that member, and no
peer, serves old values. --control: the member restarts as it was.
"""

# marks: cores=2

from tests.bugs import rig

from ._three_members import folders, k, keys, lost, member, members, routes

members[lost].kill()
members[lost].wait()
# If the other two reached it, it would tell them that they have been removed.
alone = ["--force-new-cluster", f"--listen-peer-urls=http://{rig.free_address()}"]
member(lost, range(3), folders[lost], *([] if rig.CONTROL else alone))
lone, *others = k.nodes
lone.pause()
for i, proxy in enumerate(routes[0]):
    proxy.on_request = proxy.on_reply = lambda data, ok=i == lost: ok
others[0].client(timeout=60).put_many(dict.fromkeys(keys, b"new"), keep=True)
for node in others:
    node.kill()
lone.resume()
counts = rig.tally(lone.client(timeout=3), dict.fromkeys(keys, b"new"))
rig.verdict(counts["wrong"] or counts["missing"], f"overwritten keys: {dict(counts)}")
