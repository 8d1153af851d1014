"""A role that relays rollouts of integer arrays, by each `pack`. It is alone under its prefix."""

import numpy as np

from leasehold import tensors

from .owners import owner

ROLES = ["own_packed"]


def rollout(rng):
    count = rng.choice([300, 3000, 40_000])
    ids = np.random.default_rng(rng.getrandbits(32)).integers(151_936, size=count)
    mask = np.arange(count) < rng.randrange(count)
    return {"ids": ids, "labels": np.where(mask, ids, -100), "mask": mask, "at": np.arange(count)}


def bits(value):
    return value and {name: (a.dtype, a.shape, a.tobytes()) for name, a in value.items()}


@owner
def own_packed(t, c, rng):
    values, pack = [rollout(rng) for _ in range(3)], rng.choice(["ints", "lz4"])
    options = {"pack": pack, "keep": True, "wait": 1.0}
    keys = t.do("put", tensors.put_many_under, c, t.prefix, values, **options)
    sizes = {row.key: row.size for row in c.scan(t.prefix)}
    for key, value, found in zip(keys, values, tensors.get_many(c, keys), strict=True):
        t.claim("T1 packed", bits(found) == bits(value), "a packed value came back changed", key)
        is_small = sizes.get(key, 0) < sum(array.nbytes for array in value.values()) / 3
        t.claim("T2 packed", is_small, "a rollout took over a third of its bytes", sizes.get(key))
