"""Keeps each publisher's copy of what it last wrote, from which it makes deltas."""

import operator
import weakref

from leasehold._errors import Full, InvalidArgument, Unavailable
from leasehold._native import Baseline, Client, Writer
from leasehold._own_steps import own_steps

_MOST = 256

_baselines: weakref.WeakKeyDictionary[Client, dict[str, dict[int, Baseline]]]
_baselines = weakref.WeakKeyDictionary()  # By client, name and rank.


def check(deltas: int) -> None:
    if not 0 <= operator.index(deltas) <= _MOST:
        raise InvalidArgument(f"deltas must be from 0 to {_MOST}, not {deltas}")


def baseline(client: Client, name: str, rank: int, deltas: int) -> Baseline | None:
    if not deltas:
        forget(client, name)
        return None
    return _baselines.setdefault(client, {}).setdefault(name, {}).setdefault(rank, Baseline())


def forget(client: Client, name: str) -> None:
    _baselines.get(client, {}).pop(name, None)


def finish(writer: Writer) -> None:
    """The set is published whatever happens here, and a later publish tries again."""
    with own_steps(Full, Unavailable):
        writer.finish()
