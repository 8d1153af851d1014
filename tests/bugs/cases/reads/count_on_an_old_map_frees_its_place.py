"""A node is drained, and new reads=2 objects are put at the new heads. Three clients, which were
idle meanwhile, get them from several threads each. A thread that still has the old map is granted
its lease by the new head, and sends its count to the old one. Looks for an object with other than
two readers. No fault, no delay, default settings. --control: the same drains, but each client has
the new map before it reads.
"""

import json
import sys
import time
from collections import Counter
from concurrent import futures

import leasehold
from tests.bugs import rig

ROUNDS, KEYS, THREADS = 12, 96, 32


def keys_of(turn):
    return [f"rollout/{turn}/{i}" for i in range(KEYS)]


def reader(addresses):
    with futures.ThreadPoolExecutor(THREADS) as pool:
        for turn in range(ROUNDS):
            with leasehold.Client(addresses, transport="tcp") as client:

                def look(_=None):
                    client.contains_many([f"other/{i}" for i in range(50)])

                list(pool.map(look, range(4 * THREADS)))  # It has the map, and its connections.
                print("ready", flush=True)
                sys.stdin.readline()
                for _ in range(3 * rig.CONTROL):
                    look()
                    time.sleep(0.2)
                print("ready", flush=True)
                sys.stdin.readline()
                got = dict(zip(keys_of(turn), pool.map(client.get, keys_of(turn)), strict=True))
                print(json.dumps([k for k, v in got.items() if v == k.encode()]), flush=True)
                sys.stdin.readline()


def main():
    cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
    readers = [rig.role("reader", cluster.addresses) for _ in range(3)]
    readers_of = Counter()

    def tell_all():
        for each in readers:
            rig.tell(each)

    for turn in range(ROUNDS):
        for each in readers:
            rig.ready(each)
        drains = turn % 2 == 0
        cluster.c.admin({"op": "drain" if drains else "undrain", "node": cluster.nodes[0].address})
        cluster.until(lambda view, d=drains: d == any(not m["partitions"] for m in view["members"]))
        cluster.settle()
        cluster.c.put_many({key: key.encode() for key in keys_of(turn)}, reads=2)
        tell_all()
        for each in readers:
            rig.ready(each)
        tell_all()
        got = Counter(key for each in readers for key in json.loads(rig.hear(each, 60)))
        readers_of.update(got[key] for key in keys_of(turn))
        rig.say(f"round {turn}: objects by their number of readers: {dict(readers_of)}")
        tell_all()
    return (
        set(readers_of) == {2},
        f"{readers_of[3]} of {ROUNDS * KEYS} reads=2 objects reached three readers",
    )


rig.run(main, {"reader": reader})
