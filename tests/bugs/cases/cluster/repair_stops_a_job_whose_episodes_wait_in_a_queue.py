"""Nodes are 70% kept, and a fixed number of episodes in a queue take 14% more. A sampler takes one,
puts its next turn, and then says `done`. Others fill the rest with `reads=1, wait=` rollouts. One
node of four is lost. Repair counts the episodes as the puts' headroom, though none goes until a put
succeeds, and takes all the room. The job stops, and repair is not done either.
--control: the episodes are `keep` objects, replaced in the same order.
"""

# marks: open, racing, cores=2

import collections
import itertools
import queue
import sys
import threading
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 32, rejoin_wait="0s", **rig.LEAN)
client, data = cluster.c, bytes(32 * rig.KiB)
rig.keep_all(client, [f"base/{i}" for i in range(2048 * 70 // 100)], len(data))
episodes, window = client.queue("episodes"), collections.deque()
numbers, written, done = itertools.count(), queue.SimpleQueue(), collections.Counter()


def add_episode():
    if not rig.CONTROL:
        return episodes.put(data, wait=3)
    client.put(key := f"episode/{next(numbers)}", data, keep=True, wait=3)
    return window.append(key)


def turn():
    if rig.CONTROL:
        add_episode()
        client.remove(window.popleft())
        done["turns"] += 1
        return
    with episodes.take(1, wait=1) as batch:
        if len(batch):
            add_episode()
            done["turns"] += len(batch.done())


def sample():
    client.put(key := f"rollout/{next(numbers)}", data, reads=1, wait=3)
    written.put(key)


def train():
    time.sleep(0.002)
    value = client.get(written.get())  # It may wait past a clearing of the counts.
    done["rollouts"] += value is not None


def loop(step):
    while True:
        try:
            step()
        except leasehold.Error as error:
            done[type(error).__name__] += 1


def watch(seconds):
    done.clear()
    time.sleep(seconds)
    kept = [round(each["kept_bytes"] / each["memory_bytes"], 3) for each in cluster.stats()]
    missing = cluster.view()["copies_missing"]
    return f"in {seconds} s: {dict(done)}, {written.qsize()} unread; kept: {kept}; {missing=}"


for _ in range(2048 * 14 // 100):
    add_episode()
for step in [turn] * 8 + [sample] * 8 + [train]:
    threading.Thread(target=loop, args=(step,), daemon=True).start()
rig.say("before the loss,", watch(2))
cluster.nodes[3].lose()
for _ in range(12 if "--long" in sys.argv else 2):
    rig.say(watch(6))
figure = watch(6)
rig.verdict(done["turns"] + done["rollouts"] < 200, figure)
