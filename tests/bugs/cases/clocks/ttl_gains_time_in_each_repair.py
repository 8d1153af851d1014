"""A `ttl` gains its value's time in transit at each repair, so after a few the object outlives it
by more than the skew bound.

Two nodes without segments restart in turn, and each is filled from the other. The network holds the
value up for 0.35 s each time, against a skew bound of 1 s. --control does not hold it up.
"""

import time

from tests.bugs import rig

TTL, SKEW, DELAY, REPAIRS = 22, 1, 0.35, 6
VALUE = b"a value that is slow on its way"


def behind_proxy(_number):
    listen = rig.free_address()
    proxies.append(rig.Proxy(listen))
    return {"listen": listen, "advertise": proxies[-1].address}


def hold_up(data):
    if VALUE in data and not rig.CONTROL:
        time.sleep(DELAY)


proxies = []
cluster = rig.Cluster(2, 32, each=behind_proxy, segment=None, max_clock_skew=f"{SKEW}s", **rig.LEAN)
cluster.c.put("key", VALUE, keep=True, ttl=TTL)
ends = time.monotonic() + TTL
for proxy in proxies:
    proxy.on_request = proxy.on_reply = hold_up
repairs = 0
while repairs < REPAIRS and time.monotonic() < ends - 4:
    node = cluster.nodes[repairs % 2]
    node.stop()
    node.start()
    cluster.settle(quiet=0.1)
    repairs += 1
    rig.say("repair", repairs)
client, seen = cluster.client(), ends
time.sleep(max(ends - time.monotonic(), 0))
while (asked := time.monotonic()) < ends + 4 and client.contains("key"):
    seen = asked
    time.sleep(0.05)
late = seen - ends
rig.verdict(late > SKEW, f"after {repairs} repairs it was there {late:.2f} s after its ttl's end")
