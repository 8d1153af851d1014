"""A group takes a burst of small puts, so that its versions run ahead of the clock by which clients
date their writes. Long afterwards, any put of that group whose connection is reset before the head
has read it ends in Unavailable at once, with its timeout and its wait unspent.
--control: the burst goes to another group.
"""

import time

import leasehold
from tests.bugs import rig

addresses = [rig.free_address() for _ in range(2)]
proxies = [rig.Proxy(address) for address in addresses]
cluster = rig.Cluster(
    2, 64, each=lambda i: {"listen": addresses[i], "advertise": proxies[i].address}, **rig.LEAN
)
tag = "{other}" if rig.CONTROL else "{hot}"
batch = {f"{tag}{i}": b"x" for i in range(4000)}
began, puts = time.monotonic(), 0
while time.monotonic() - began < 8:
    puts += len(cluster.c.put_many(batch))
rig.say(f"{puts / 8:.0f} puts a second")
if puts / 8 < 120_000:
    rig.missed_moment("the burst was too slow")
time.sleep(3)

writer, seen, failed = cluster.client(transport="tcp"), set(), []
for number in range(5):
    key = b"{hot}later/%d" % number

    def reset_once(data, key=key):
        return key not in data or key in seen or bool(seen.add(key))

    for proxy in proxies:
        proxy.on_request = reset_once
    began = time.monotonic()
    try:
        writer.put(key, b"value", wait=30)
    except leasehold.Unavailable as error:
        failed.append(round(time.monotonic() - began, 3))
        rig.say(error)
if len(seen) < 5:
    rig.setup_failed("the puts did not pass the proxies")
rig.verdict(failed, f"{len(failed)} of 5 puts failed after one reset each, in {failed} s")
