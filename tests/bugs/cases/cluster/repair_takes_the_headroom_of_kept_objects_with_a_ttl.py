"""Nodes are 80% full. 14% is a job's window of `keep` objects, with a day's ttl: it puts a new one,
and then removes the oldest. One node of four is lost. Repair counts the new objects as spare room,
and fills the others to the last byte. No put succeeds again.
--control: no ttl.
"""

import collections
import itertools
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 64, rejoin_wait="3s", **rig.LEAN)
client, data = cluster.c, bytes(64 * rig.KiB)
terms = {"keep": True} | ({} if rig.CONTROL else {"ttl": 86400})
numbers, window = itertools.count(), collections.deque()
rig.keep_all(client, [f"base/{i}" for i in range(2048 * 66 // 100)], len(data))
for _ in range(2048 * 14 // 100):
    window.append(f"sample/{next(numbers)}")
    client.put(window[-1], data, **terms)

cluster.nodes[3].lose()
for _ in range(12):
    done, refused, end = 0, 0, time.monotonic() + 1
    while time.monotonic() < end:
        key = f"sample/{next(numbers)}"
        try:
            client.put(key, data, **terms)
        except leasehold.Full as error:
            refused, why = refused + 1, error
        else:
            window.append(key)
            client.remove(window.popleft())
            done += 1
        time.sleep(0.002)
    rig.say(f"{done} stored, {refused} Full", cluster.view()["copies_missing"], "copies missing")
if refused:
    rig.say(why)
plain = rig.fill(client, (f"plain/{i}" for i in range(100)), data, batch=1)
rig.verdict(refused > done or plain > 0, f"{done} stored, {refused} Full; {plain} plain puts Full")
