"""A distant client saves again and again while nodes join slowly, so that heads keep changing.
Looks for a save that fails or is not whole. --control adds no node.
"""

# marks: cores=2

import itertools
import threading
import time

import leasehold
from tests.bugs import rig

connection = threading.local()


def delay_the_saver(data):
    if b"the distant saver" in data:
        connection.is_distant = True
    if hasattr(connection, "is_distant"):
        time.sleep(0.15)


def relayed(_=None):
    proxy = rig.Proxy(listen := rig.free_address())
    proxy.on_request = delay_the_saver
    return {"listen": listen, "advertise": proxy.address}


cluster = rig.Cluster(4, 64, each=relayed, repair_rate="256KiB", suspect_after="2s", **rig.LEAN)
rig.keep_all(cluster.c, [f"other/{n}" for n in range(20_000)], 2000)
values = rig.keep_all(cluster.c, [f"job/{n}" for n in range(8)], 100)
saver, outcomes = cluster.client(transport="tcp", name="the distant saver"), []
saver.save("job/", rig.folder())
for _ in range(0 if rig.CONTROL else 2):
    cluster.add(wait=False, **relayed())
first = cluster.view()["epoch"]
lone, ended = rig.Node(64).client(), threading.Event()


def count_along_the_keys(client):
    for count in itertools.takewhile(lambda _: not ended.wait(0.01), itertools.count(1)):
        for key in values:
            client.put(key, b"%d" % count, keep=True)


def is_of_one_instant(folder):
    lone.load(folder, replace=True)
    counts = [*map(int, lone.get_many([*values]))]
    return counts == sorted(counts, reverse=True) and counts[0] - counts[-1] <= 1


cluster.c.put_many(dict.fromkeys(values, b"0"), keep=True)
writer = threading.Thread(target=count_along_the_keys, args=[cluster.client(timeout=60)])
writer.start()
for _ in range(6):
    try:
        saved = saver.save("job/", folder := rig.folder())["objects"]
        outcomes.append(saved if saved < len(values) or is_of_one_instant(folder) else "torn")
    except leasehold.Unavailable as error:
        outcomes.append(str(error))
    rig.say(cluster.view()["epoch"])
ended.set()
writer.join()
edits = cluster.view()["epoch"] - first
rig.verdict(set(outcomes) != {len(values)}, f"through {edits} edits of the map: {outcomes}")
