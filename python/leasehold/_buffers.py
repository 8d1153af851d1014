"""Memory for large items and unpacked arrays, used again once nothing refers to it.

Filling fresh pages takes several times as long as filling used ones, and a trainer takes much the
same at every step. What is spare stays near the most that was in use at once, and the kernel may
take its pages back.
"""

import contextlib
import errno
import mmap
import weakref

import numpy as np

from leasehold._arrays import Raw
from leasehold._native import _MADV_FREE, _MADV_HUGEPAGE

_SMALLEST = 128 << 10  # The heap keeps smaller blocks by itself.
_SIZES_IN_A_DOUBLING = 8

# By size. Blocks come back on any thread, in the middle of anything, so each step here is atomic.
_spare: dict[int, list[mmap.mmap]] = {}


def allocate(size: int) -> Raw:
    if size < _SMALLEST:
        return np.empty(size, np.uint8)
    step = (1 << size.bit_length() - 1) // _SIZES_IN_A_DOUBLING
    rounded = size + -size % step
    block = _take_spare(rounded) or _new_block(rounded)
    array = np.frombuffer(block, np.uint8, size)
    weakref.finalize(array, _give_back, block).atexit = False
    return array


def _take_spare(size: int) -> mmap.mmap | None:
    try:
        return _spare[size].pop()
    except LookupError:
        return None


def _new_block(size: int) -> mmap.mmap:
    dropped = 0
    for other in [*_spare]:
        while dropped < size and _take_spare(other) is not None:
            dropped += other
    try:
        block = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    except OSError as error:
        if error.errno != errno.ENOMEM:
            raise
        raise MemoryError(f"cannot map {size} bytes for an item") from error
    _advise(block, _MADV_HUGEPAGE)
    return block


def _give_back(block: mmap.mmap) -> None:
    _advise(block, _MADV_FREE)
    _spare.setdefault(len(block), []).append(block)


def _advise(block: mmap.mmap, advice: int) -> None:
    with contextlib.suppress(OSError):
        block.madvise(advice)
