"""The load that hands placed keys from writers to readers in other processes, who race for them.

Each role takes a recorder and a source of chance, and yields how long to pause after each turn.
"""

import os
import time
from time import monotonic as now

from .recording import KiB, MiB
from .rig import SHM

READERS = ["receiver", "impatient"]
ROLES = ["placer", "hog", *READERS]
HANDED, HOG = f"{SHM}/handed", f"{SHM}/hog"
HOG_BYTES = 56 * MiB  # more than its own node has room for


def placer(r, rng, **options):
    """Hands its keys to the readers. It later reads what they have left, and removes that."""
    handed, backlog = os.open(HANDED, os.O_WRONLY | os.O_CREAT | os.O_APPEND), []
    while True:
        keys = r.put_under(
            f"placed/{r.name}/",
            [rng.choice([40, 3000, 27 * KiB, 200 * KiB]) for _ in range(rng.choice([1, 1, 8]))],
            cancel=r.loop and rng.random() < 0.2,
            wait=rng.choice([0, 1.0]),
            near=rng.choice([None, None, None, "n0", "nowhere"]),
            **rng.choice([{}, {"keep": True}, {"reads": 1}, {"reads": 1}, {"reads": 2}]),
            **options,
        )
        if keys:
            os.write(handed, " ".join(keys).encode() + b"\n")
            backlog.append((now(), keys))
        while backlog and backlog[0][0] < now() - 3:
            r.get(keys := backlog.pop(0)[1])
            r.remove(keys)
        yield 0.1


def newest_keys():
    with open(HANDED, "ab+") as f:
        f.seek(max(0, f.tell() - 2000))
        return [line.decode().split() for line in f.read().split(b"\n")[1:-1][-1:]]


def receiver(r, rng):
    """It dawdles over what it has read, so that another reader often counts first."""

    def dawdle():
        time.sleep(rng.choice([0, 0.02, 0.1]))

    while True:
        for keys in newest_keys():
            way = rng.randrange(3)
            if way == 0:
                for held in r.lease(keys[:2]):
                    r.read([held])
                    dawdle()
                    r.leave(*held)
            elif way == 1 and r.loop:
                r.get_in_function(keys, dawdle, cancel=rng.random() < 0.1)
            else:
                r.get(keys)
        yield 0.08


def impatient(r, rng):
    """Asks `get_each` for a key that is there, behind one that never comes."""
    while True:
        never, there = (f"wait/{r.name}/each/{next(r.ids)}" for _ in range(2))
        r.put([there], rng.choice([100, 100 * KiB]), keep=True, wait=1.0)
        r.get_each([never, there], wait=1.5)
        r.remove([there])
        yield 0.2


def hog(r, rng):
    """When a fault asks for it, writes far more than the rest, and only then reads it. It does so
    again with plain values."""
    while True:
        if os.path.exists(HOG):
            sizes, prefix = [128 * KiB] * 16, f"placed/{r.name}/"
            for retention in {"reads": 1}, {}:
                turns = range(HOG_BYTES // sum(sizes))
                batches = [r.put_under(prefix, sizes, **retention) for _ in turns]
                time.sleep(1)
                for keys in filter(None, batches):
                    r.get(keys)
            os.unlink(HOG)
        yield 0.1
