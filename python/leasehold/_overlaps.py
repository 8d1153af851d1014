"""Finds arrays that share memory, and whether that memory can hold a value for each of them.

It works on addresses alone, so it never touches the arrays, which may be on a device.
"""

import types
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays
from leasehold._arrays import Raw, is_tensor

_MOST_WORK: Any = 1 << 16  # Two arrays that take NumPy longer to tell apart are taken to overlap.


class Footprint(NamedTuple):
    """Where the bytes of an array with elements are. The last dimension is an element's bytes."""

    device: str
    start: int
    end: int
    first: int  # The address of the first element.
    shape: tuple[int, ...]
    strides: tuple[int, ...]

    @classmethod
    def of(cls, array: Any) -> "Footprint":
        item = array.itemsize
        if is_tensor(array):
            device, first = "cpu" if array.is_cpu else str(array.device), array.data_ptr()
            strides = (*[stride * item for stride in array.stride()], 1)
        else:
            device, first = "cpu", array.__array_interface__["data"][0]
            strides = (*array.strides, 1)
        shape, start, end = (*array.shape, item), first, first + 1
        for size, stride in zip(shape, strides, strict=True):
            if stride < 0:
                start += (size - 1) * stride
            else:
                end += (size - 1) * stride
        return cls(device, start, end, first, shape, strides)

    def overlaps_itself(self) -> bool:
        """Any slice, transpose or reshape steps over all that its smaller steps reach."""
        reach = 1
        for stride, size in sorted(zip(map(abs, self.strides), self.shape, strict=True)):
            if size > 1 and stride < reach:
                return True
            reach += (size - 1) * stride
        return False

    def overlaps(self, other: "Footprint") -> bool:
        return bool(np.may_share_memory(self._unreadable(), other._unreadable(), _MOST_WORK))

    def _unreadable(self) -> Raw:
        place = {"data": (self.first, True), "shape": self.shape, "strides": self.strides}
        interface = {"version": 3, "typestr": "|u1", **place}
        return np.asarray(types.SimpleNamespace(__array_interface__=interface))


def groups(footprints: Sequence[Footprint]) -> Iterator[list[int]]:
    """The numbers of those that overlap another. No two groups share a byte."""
    group: set[int] = set()
    reaching: list[int] = []
    for number in sorted(range(len(footprints)), key=footprints.__getitem__):
        own = footprints[number]
        reaching = [
            i
            for i in reaching
            if footprints[i].device == own.device and footprints[i].end > own.start
        ]
        if group and not reaching:
            yield sorted(group)
            group = set()
        if shared := [i for i in reaching if own.overlaps(footprints[i])]:
            group.update(shared, [number])
        reaching.append(number)
    if group:
        yield sorted(group)


def first_spoiled(writes: Sequence[tuple[Footprint, Raw]]) -> int | None:
    """Makes the writes in scratch memory, and gives the number of one that the others change."""
    start = min(footprint.start for footprint, _ in writes)
    scratch = _arrays.allocate(max(footprint.end for footprint, _ in writes) - start)
    places: list[tuple[Raw, Raw]] = [
        (
            np.ndarray(at.shape, np.uint8, scratch, at.first - start, at.strides),
            raw.reshape(at.shape),
        )
        for at, raw in writes
    ]
    for place, value in places:
        place[...] = value
    return next((i for i, pair in enumerate(places) if not np.array_equal(*pair)), None)
