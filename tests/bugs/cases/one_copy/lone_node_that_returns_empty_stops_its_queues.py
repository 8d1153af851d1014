"""A node with no etcd is given values with one copy, and returns empty. Its clients still have the
map with single partitions, and each kind of call must go on.
--control: the values have the usual copies.
"""

import leasehold
from tests.bugs import rig

node, folder = rig.Node(32, segment=None), rig.folder()
calls = {
    "stats": lambda c: c.queue("job/q").stats()["ready"] == 0,
    "bounded put": lambda c: c.queue("job/q", max_items=1).put(b"item") is not False,
    "reserve": lambda c: c.queue("job/q", max_items=1).reserve("name"),
    "take": lambda c: not c.queue("job/q").take(min_step=1, stale="wait"),
    "list": lambda c: not c.list("job/").partial,
    "remove_prefix": lambda c: c.remove_prefix("job/") == 0,
    "save": lambda c: c.save("job/", f"{folder}/a")["objects"] == 1,
    "load": lambda c: c.load(f"{folder}/a")["objects"] == 1,
    "put_under": lambda c: c.get(c.put_under("job/", b"x", copies=1)) == b"x",
}
failed = {}
for name, call in calls.items():
    client = node.client()
    client.put_under("job/", b"x", copies=None if rig.CONTROL else 1)
    node.kill()
    node.start()
    if name == "save":
        node.client().put("job/key", b"x")
    try:
        if not call(client):
            failed[name] = "a wrong answer"
    except leasehold.Error as error:
        failed[name] = str(error)
    client.close()
rig.verdict(bool(failed), f"after the restart: {failed}")
