"""Writes one rank's arrays to its stream of a set.

An array that must be cast or made dense is copied a piece at a time, on its own device.
"""

import math
import sys
import zlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays, _gpus
from leasehold._arrays import Raw, Spec, is_tensor
from leasehold._native import Writer
from leasehold._pairing import in_extra_state
from leasehold._shards import Box, Local
from leasehold._tree import Layout, Path

PIECE_BYTES = 16 << 20
BATCH_BYTES = 64 << 20  # Of the copies that wait to be put.
_ALIGNMENT = 64


class Cast(NamedTuple):
    """Stands for an array in another dtype."""

    array: Any
    dtype: Any


def check_dtype(dtype: Any) -> Any:
    torch = sys.modules.get("torch")
    if dtype is None or (torch and isinstance(dtype, torch.dtype) and dtype.is_floating_point):
        return dtype
    if isinstance(dtype, np.dtype | type) and np.dtype(dtype).kind == "f":
        return np.dtype(dtype)
    raise TypeError(f"dtype must be a floating-point dtype of PyTorch or NumPy, not {dtype!r}")


def cast(layout: Layout, parts: dict[Path, Local], dtype: Any) -> tuple[Layout, list[Any]]:
    """The layout and the arrays to write. As in `Module.to`, only floating-point ones change."""
    specs, arrays = [*layout.specs], [part.data for part in parts.values()]
    extra = {*in_extra_state(layout.outline)} if dtype is not None else set()
    for i, (path, (_, data, spec, _)) in enumerate(parts.items() if dtype is not None else ()):
        if not _is_floating(data) or i in extra:
            continue
        if is_tensor(data) == isinstance(dtype, np.dtype):
            raise TypeError(f"the {type(data).__name__} at {[*path]} cannot have dtype {dtype!r}")
        if data.dtype != dtype:
            size = math.prod(spec.shape) * dtype.itemsize
            specs[i] = spec._replace(dtype=_arrays.dtype_name(dtype), size=size)
            arrays[i] = Cast(data, dtype)
    return layout._replace(specs=specs), arrays


def _is_floating(array: Any) -> bool:
    if is_tensor(array):
        return bool(array.is_floating_point())
    return isinstance(array, np.ndarray) and array.dtype.kind == "f"


def _is_ready(array: Any) -> bool:
    """Whether it can be written from where it lies."""
    if isinstance(array, Cast | bytes):
        return isinstance(array, bytes)
    return _gpus.is_in_reach(array)


def _copied_pieces(source: Any, allocate: Callable[[int, Any], Any]) -> Iterator[Any]:
    """Its bytes, in memory from `allocate(size, gpu)`."""
    array, dtype = source if isinstance(source, Cast) else (source, source.dtype)
    kind, name = _arrays.describe(array).kind, _arrays.dtype_name(dtype)
    array = array.detach() if is_tensor(array) else array
    for box in Box.whole(array.shape).pieces(max(PIECE_BYTES // dtype.itemsize, 1)):
        spec = Spec(kind, name, [*box.shape], box.elements * dtype.itemsize)
        raw = allocate(spec.size, _gpus.of(array))
        _arrays.assign(_arrays.from_raw(spec, raw), box.of(array))
        yield raw


def raw_pieces(array: Any) -> Iterable[Raw]:
    """Its bytes, on the host."""
    is_at_hand = _is_ready(array) and not _gpus.of(array)
    return map(_arrays.to_raw, [array] if is_at_hand else _copied_pieces(array, _gpus.allocate))


def checksum(array: Any) -> int:
    value = 0
    for raw in raw_pieces(array):
        value = zlib.crc32(raw.data, value)
    return value


class Batch:
    """What is to be written next. The link idles between writes, so each takes all that it can."""

    def __init__(self, writer: Writer) -> None:
        self._writer = writer
        self._gpu: Any = None
        self._parts: list[Any] = []
        self._staging: Any = None
        self._staged = 0

    def add(self, array: Any) -> None:
        """The array must stay as it is until `flush`."""
        self._append(array) if _is_ready(array) else self._add_copy(array)

    def consume(self, array: Any) -> None:
        """The array may change as soon as this returns."""
        if isinstance(array, bytes | np.generic):  # A NumPy record points into its array.
            self._append(array if type(array) is bytes else _arrays.to_raw(array).tobytes())
        elif _is_ready(array) and array.nbytes > PIECE_BYTES:
            self._append(array)
            self.flush()
        else:
            self._add_copy(array)

    def flush(self) -> None:
        parts, self._parts, self._staged = self._parts, [], 0
        if parts:
            _gpus.write(self._writer, self._gpu, parts) if self._gpu else self._writer.write(parts)

    def _add_copy(self, array: Any) -> None:
        for piece in _copied_pieces(array, self._stage):
            self._append(piece)

    def _stage(self, size: int, gpu: Any) -> Any:
        """One buffer is used over and over, since new pages cost more than the copy."""
        self._move_to(gpu)
        if self._staged + size > BATCH_BYTES:
            self.flush()
        if self._staging is None or size > len(self._staging):
            self._staging = _gpus.allocate(max(BATCH_BYTES, size), gpu)
        start = self._staged
        self._staged += size + -size % _ALIGNMENT
        return self._staging[start : start + size]

    def _append(self, dense: Any) -> None:
        self._move_to(_gpus.of(dense))
        self._parts.append(dense if self._gpu else _arrays.to_raw(dense))

    def _move_to(self, gpu: Any) -> None:
        if gpu != self._gpu:
            self.flush()
            self._gpu, self._staging = gpu, None


def write_stream(writer: Writer, arrays: Iterable[Any]) -> None:
    batch = Batch(writer)
    for array in arrays:
        batch.add(array)
    batch.flush()
