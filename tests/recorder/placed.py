"""A role that puts values whose keys the system names. It is alone under its prefix.

Unlike the other owners it goes on after a put's error, since such a put must leave nothing.
"""

import time
from time import monotonic as now

import leasehold as lh

from .owners import PATIENCE, owner

ROLES = ["own_placed"]


def put(t, c, rng, given, **options):
    """Adds the values that were stored to `given`, and gives their keys."""
    values = list(t.values(rng, rng.choice([1, 1, 8])).values())
    near = rng.choice([None, None, "n0", "n2", "nowhere"])
    options |= {"wait": rng.choice([0, 1.0]), "near": near, "return_exceptions": True}
    results = t.do("put", c.put_many_under, t.prefix, values, **options)
    keys = []
    for key, data in zip(results, values, strict=True):
        if isinstance(key, lh.Unavailable | lh.Full):
            continue
        is_new = isinstance(key, str) and key.startswith(t.prefix) and key not in given
        t.claim("N1 names", is_new, "a placed put gave no new key under its prefix", key)
        if is_new:
            given[key] = data
            keys.append(key)
    return keys


def await_listing(t, c, expected):
    """What was abandoned goes once its partition can take a remove."""
    end = now() + PATIENCE
    while (listed := {row.key for row in c.scan(t.prefix)}) - expected and now() < end:
        time.sleep(0.5)
    t.claim("N3 leftovers", listed <= expected, "a key was given to no one", listed - expected)


@owner
def own_placed(t, c, rng):
    given, counted = {}, []
    for _ in range(20):
        put(t, c, rng, given, keep=True)
        counted += put(t, c, rng, given, reads=1)
        time.sleep(0.05)
    got = dict(zip(given, c.get_many(list(given)), strict=True))
    wrong = [key for key, data in given.items() if got[key] != data]
    t.claim("N2 values", not wrong, "a key that was given does not have its value", wrong)
    await_listing(t, c, given.keys() - counted)
