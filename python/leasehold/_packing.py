"""The choices of `pack=`, and the limit on what a packed array may claim. It needs no NumPy."""

from typing import Any, Literal, get_args

from leasehold._errors import InvalidArgument
from leasehold._native import _MOST_GROWTH

Pack = Literal["ints", "lz4", "none"]

CHOICES: tuple[Pack, ...] = get_args(Pack)


def check(pack: Any) -> Pack:
    if not isinstance(pack, str):
        raise TypeError(f"pack must be one of {CHOICES}, not a {type(pack).__name__}")
    if pack not in CHOICES:
        raise InvalidArgument(f"pack must be one of {CHOICES}, not {pack!r}")
    return pack


def checked_size(packed_size: int, size: int) -> int:
    """The size that a header claims for an array, if memory may be allocated for it."""
    if not 0 < size <= packed_size * _MOST_GROWTH:
        raise InvalidArgument(f"{packed_size} packed bytes cannot hold an array of {size}")
    return size
