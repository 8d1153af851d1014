"""One host writes two thirds of what the cluster, or its job, can hold, in each way that lets the
system choose the nodes. Its own pair evicts unread values for that, or has no room left for a
named key, while two other pairs have room. In the control the writer's host has no node.
"""

# marks: cores=2

import leasehold
from tests.bugs import rig

MIB = 1 << 20
cluster = rig.Cluster(6, 32, **rig.LEAN, max_objects=32768)
c = cluster.c


def writer():
    return cluster.client() if rig.CONTROL else cluster.client_on(0)


def lost(keys):
    return c.contains_many(keys).count(False)


def first_big_call():
    return lost(writer().put_many_under("a/", [bytes(64 << 10)] * 1024))


def large_values():
    client = writer()
    return lost([client.put_under("a/", bytes(5 * MIB)) for _ in range(10)])


def values_that_fill_the_table():
    return lost(writer().put_many_under("a/", [b"tiny"] * 56_000))


def beside_values_that_were_read():
    for first in range(0, 2000, 100):
        keys = [f"a/old{i}" for i in range(first, first + 100)]
        c.put_many({key: bytes(64 << 10) for key in keys})
        c.get_many(keys)
    c.get_many([f"a/old{i}" for i in range(2000)])
    return first_big_call()


def in_a_job():
    c.create_job("job/", limit=48 * MIB)
    return lost(writer().put_many_under("job/", [bytes(64 << 10)] * 400))


def named_keys_beside_kept_values():
    writer().put_many_under("a/", [bytes(64 << 10)] * 1024, keep=True)
    results = c.put_many({f"a/{i}": bytes(64 << 10) for i in range(30)}, return_exceptions=True)
    return sum(isinstance(each, leasehold.Full) for each in results)


def beside_a_queue():
    unread = writer().put_many_under("a/", [bytes(64 << 10)] * 256)
    queue = writer().queue("a/items")
    for _ in range(512):
        queue.put(bytes(64 << 10))
    return lost(unread)


failures = {}
for way in (
    first_big_call,
    large_values,
    values_that_fill_the_table,
    beside_values_that_were_read,
    named_keys_beside_kept_values,
    in_a_job,
    beside_a_queue,
):
    if count := way():
        failures[way.__name__] = count
    c.remove_prefix("a/")
    c.remove_prefix("job/")
rig.verdict(failures, f"lost or refused: {failures}")
