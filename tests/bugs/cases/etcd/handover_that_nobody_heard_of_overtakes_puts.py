"""etcd stores the edit that ends a handover, and goes out of reach before any node hears of it. It
comes back while the old heads have puts in flight, and a machine is then lost. Looks for puts that
fail meanwhile, and for values that go back in time. --control leaves etcd in reach.
"""

# marks: cores=3

import threading
import time

from tests.bugs import rig

etcd = rig.Etcd()
proxy = rig.Proxy(etcd.url)
etcd.url = f"http://{proxy.address}"
cluster = rig.Cluster(3, 32, etcd=etcd, **rig.LEAN)
lost, stop, epochs_at_rest = threading.Event(), threading.Event(), set()
keys = [f"k{i}" for i in range(2000)]
confirmed, failures, went_back = dict.fromkeys(keys, 0), [], []


def on_request(data):
    """The first large edit of a whole map begins a handover, and the second ends it."""
    if lost.is_set():
        return False
    if b"/map/head" in data and len(data) > 1000:
        view = cluster.view()
        if not view["copies_missing"]:
            epochs_at_rest.add(view["epoch"])
        if len(epochs_at_rest) == 2:
            proxy.on_reply = lambda data: time.sleep(0.5) or False
            lost.set()
    return True


def check(client, own):
    got = client.get_many(own)
    went_back.extend(k for k, v in zip(own, got, strict=True) if int(v or 0) < confirmed[k])


def work(own):
    client, turn = cluster.client(timeout=5), 0
    while not stop.is_set():
        turn += 1
        items = dict.fromkeys(own, b"%d" % turn)
        results = client.put_many(items, keep=True, return_exceptions=True)
        for key, result in zip(own, results, strict=True):
            if isinstance(result, Exception):
                failures.append(result)
            else:
                confirmed[key] = turn


cluster.nodes[1].stop()
cluster.until(lambda view: view["copies_missing"])
if not rig.CONTROL:
    proxy.on_request = on_request
cluster.nodes[1].start(wait=False)
if not rig.CONTROL and not lost.wait(15):
    rig.missed_moment("no handover was seen")
workers = [threading.Thread(target=work, args=(keys[i::4],)) for i in range(4)]
for worker in workers:
    worker.start()
went_on = rig.until(lambda: min(confirmed.values()) > 1, 10)
proxy.on_request = proxy.on_reply = lambda data: True
cluster.settle()
stop.set()
for worker in workers:
    worker.join()
for node in cluster.nodes[:2]:
    check(cluster.client(timeout=10), keys)
    node.lose()
    node.start()
    cluster.settle()
rig.verdict(
    not went_on or failures or went_back,
    f"went on: {went_on}; {len(failures)} failures; {len(went_back)} went back",
)
