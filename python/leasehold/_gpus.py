"""Moves weights to and from tensors on a CUDA GPU, on the caller's current stream."""

import contextlib
import sys
from collections.abc import Iterator, Sequence
from typing import Any

from leasehold import _arrays
from leasehold._errors import InvalidArgument
from leasehold._native import Snapshot, Writer


def of(array: Any) -> Any:
    """Its `torch.device`, or None if it is on the host or PyTorch must copy it there."""
    is_cuda = _arrays.is_tensor(array) and array.is_cuda and sys.modules["torch"].version.cuda
    return array.device if is_cuda else None


def is_in_reach(array: Any) -> bool:
    """Whether its memory can be sent, and filled, as it lies."""
    return _arrays.is_dense(array) if of(array) else _arrays.is_raw_shared(array)


def allocate(size: int, gpu: Any) -> Any:
    """Bytes on that GPU, or on the host if it is None."""
    if gpu is None:
        return _arrays.allocate(size)
    torch = sys.modules["torch"]
    return torch.empty(size, dtype=torch.uint8, device=gpu)


def write(writer: Writer, gpu: Any, dense: Sequence[Any]) -> None:
    with _held(dense):
        places = [_place(tensor, gpu, 0, tensor.nbytes) for tensor in dense]
        writer.write_from_gpu(*_current_stream(gpu), places)


def read(
    snapshot: Snapshot, gpu: Any, arrays: list[Any], places: list[tuple[int, int, int]], first: int
) -> None:
    """Fills places as for `_arrays.byte_ranges`, on that GPU or on the host if it is None."""
    if gpu is None:
        snapshot.read(_arrays.byte_ranges(arrays, places), first)
    else:
        with _held([arrays[number] for number, _, _ in places]):
            buffers = [_place(arrays[number], gpu, start, size) for number, start, size in places]
            snapshot.read_to_gpu(*_current_stream(gpu), buffers, first)


@contextlib.contextmanager
def _held(tensors: Sequence[Any]) -> Iterator[None]:
    """Keeps their memory from other tensors, and raises if one has left it meanwhile."""
    held = [(each, each.untyped_storage(), each.data_ptr(), each.nbytes) for each in tensors]
    yield
    if any((each.data_ptr(), each.nbytes) != (address, size) for each, _, address, size in held):
        raise InvalidArgument(_arrays.MOVED)


def _current_stream(gpu: Any) -> tuple[int, int]:
    return gpu.index, sys.modules["torch"].cuda.current_stream(gpu).cuda_stream


def _place(tensor: Any, gpu: Any, start: int, size: int) -> tuple[int, int]:
    address = tensor.data_ptr()
    if size > 0 and not (address and tensor.device == gpu and start + size <= tensor.nbytes):
        raise InvalidArgument(_arrays.MOVED)
    return address + start, size
