"""One node of three is late to hear that a load has ended, as after a pause. Looks for the next
load to be refused, as if another had begun. --control delays nothing.
"""

import re
import time

import leasehold
from tests.bugs import rig

END_OF_A_LOAD = re.compile(rb"job/.{8}\x00\x01\x01", re.DOTALL)
proxies, delayed = [], []


def delay_the_end(data):
    if END_OF_A_LOAD.search(data):
        delayed.append(data)
        time.sleep(0 if rig.CONTROL else 1.5)


def relayed(_):
    proxies.append(rig.Proxy(listen := rig.free_address()))
    return {"listen": listen, "advertise": proxies[-1].address}


def load():
    with leasehold.Client(cluster.addresses, transport="tcp") as c:
        c.load(folder, replace=True)


cluster, folder = rig.Cluster(3, 64, each=relayed, suspect_after="3s", **rig.LEAN), rig.folder()
rig.keep_all(cluster.c, [f"job/{n}" for n in range(20)], 100)
cluster.c.save("job/", folder)
refusals = []
for proxy in proxies:
    proxy.on_request = delay_the_end
    load()
    proxy.on_request = lambda data: True
    try:
        load()
    except leasehold.InvalidArgument as error:
        refusals.append(str(error))
if len(delayed) < len(proxies):
    rig.missed_moment("a node was not told of the end")
rig.verdict(bool(refusals), f"{refusals}")
