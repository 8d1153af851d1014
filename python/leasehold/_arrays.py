"""NumPy arrays and PyTorch tensors as plain bytes, and back.

Memory is shared wherever the layout allows. PyTorch is imported only to make a tensor.
"""

import ast
import copy
import functools
import sys
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.ma import MaskedArray
from numpy.typing import NDArray

from leasehold import _imports
from leasehold._errors import InvalidArgument
from leasehold._native import _TensorMemory

Raw = NDArray[np.uint8]

_OF_NUMPY = (np.ndarray, np.generic)  # A union would be made anew at each use.
MOVED = "a tensor was moved or resized during the call"
_USER_DEFINED = 2  # The `isbuiltin` of a dtype that a package has registered, such as bfloat16.


class Spec(NamedTuple):
    """What turns bytes back into an array. It survives a trip through JSON unchanged."""

    kind: str  # "numpy", "scalar" (of NumPy), "torch" or "bytes".
    dtype: str
    shape: list[int]
    size: int  # In bytes.


def is_tensor(value: object) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.Tensor)


def is_array(value: object) -> bool:
    return isinstance(value, np.ndarray | np.generic | bytes) or is_tensor(value)


def allocate(size: int) -> Raw:
    return np.empty(size, np.uint8)


def describe(array: Any) -> Spec:
    """Raises TypeError, with the cause, unless plain bytes can stand for `array`."""
    if type(array) is np.ndarray and not (dtype := array.dtype).metadata:  # Only for speed.
        return Spec("numpy", _dtype_text(dtype, dtype.type), [*array.shape], array.nbytes)
    if is_tensor(array):
        _check_tensor(array)
        return Spec("torch", _torch_name(array.dtype), [*array.shape], array.nbytes)
    if not isinstance(array, np.ndarray | np.generic):
        return Spec("bytes", "", [len(array)], len(array))
    if isinstance(array, MaskedArray):
        raise TypeError("a masked array would lose its mask; store its data and mask")
    if array.dtype.metadata:
        raise TypeError("the metadata of a dtype would be lost")
    kind = "numpy" if isinstance(array, np.ndarray) else "scalar"
    return Spec(kind, dtype_name(array.dtype), [*array.shape], array.nbytes)


def dtype_name(dtype: Any) -> str:
    if isinstance(dtype, np.dtype):
        scalar_type: Any = dtype.type
        return _dtype_text(dtype, scalar_type)
    return _torch_name(dtype)


@functools.lru_cache(maxsize=256)
def _torch_name(dtype: Any) -> str:
    return str(dtype).removeprefix("torch.")


@functools.lru_cache(maxsize=256)
def width_to_narrow(dtype: Any) -> int:
    """That of bools and integers, or 0. Integers of one byte are mostly pixels or other bytes."""
    if isinstance(dtype, np.dtype):
        is_bool, is_integer = dtype.kind == "b", dtype.kind in "iu"
    else:
        name = dtype_name(dtype)
        is_bool, is_integer = name == "bool", name.startswith(("int", "uint"))
    return int(dtype.itemsize) if is_bool or (is_integer and dtype.itemsize > 1) else 0


def _check_tensor(tensor: Any) -> None:
    torch = sys.modules["torch"]
    if tensor.is_nested:
        raise TypeError("a nested tensor is not one array")
    if tensor.layout != torch.strided:
        raise TypeError(f"a tensor of layout {tensor.layout} is not dense; use to_dense()")
    if tensor.is_quantized:
        raise TypeError("a quantized tensor would lose its scale; use dequantize() or int_repr()")
    if tensor.is_meta:
        raise TypeError("a tensor on the meta device has no data")
    if type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__:
        raise TypeError(f"a {type(tensor).__name__} wraps other tensors; store those")
    if tensor.numel() > 0 and tensor.untyped_storage().nbytes() < _reach(tensor):
        raise TypeError("the tensor's storage has been freed, as FSDP does when it reshards")


def _reach(tensor: Any) -> int:
    """How many bytes of storage a tensor with elements needs."""
    if tensor.is_contiguous():
        return int(tensor.storage_offset() * tensor.element_size() + tensor.nbytes)
    steps = zip(tensor.shape, tensor.stride(), strict=True)
    last = tensor.storage_offset() + sum((size - 1) * stride for size, stride in steps)
    return int((last + 1) * tensor.element_size())


@functools.lru_cache(maxsize=256)
def _dtype_text(dtype: np.dtype[Any], scalar_type: Any) -> str:
    """The dtype as in a .npy file, or by its code or name where that would give another type."""
    if dtype.hasobject:
        raise TypeError(f"the elements of dtype {dtype} hold Python objects, not bytes")
    if dtype.itemsize == 0:
        raise TypeError(f"the elements of dtype {dtype} have no bytes")
    if dtype.isbuiltin == _USER_DEFINED:
        return repr(dtype.name)
    try:
        text = repr(dtype_to_descr(dtype))
    except ValueError as error:
        raise TypeError(f"dtype {dtype} has fields that overlap or are out of order") from error
    if _parse_dtype(text).type is not scalar_type:  # longlong equals int64, but is another type.
        text = repr(dtype.byteorder + dtype.char)
    if (parsed := _parse_dtype(text)) != dtype or parsed.type is not scalar_type:
        raise TypeError(f"dtype {dtype} would not come back the same")
    return text


@functools.lru_cache(maxsize=256)
def _parse_dtype(text: str) -> np.dtype[Any]:
    return descr_to_dtype(ast.literal_eval(text))


def to_raw(array: Any) -> Raw:
    """The elements in C order. It is a copy only if they are scattered or on a device.

    Otherwise it points into the array, and a client refuses it once a tensor has been resized.
    """
    if is_tensor(array):
        _check_tensor(array)
    return described_to_raw(array)


def described_to_raw(array: Any) -> Raw:
    """`to_raw`, for an array that `describe` has just accepted."""
    if type(array) is not np.ndarray and is_tensor(array):
        if array.numel() == 0:
            return allocate(0)
        dense = (array if is_dense(array) else _dense_copy(array)).cpu()
        return np.asarray(_TensorMemory(dense.untyped_storage(), dense.data_ptr(), dense.nbytes))
    if isinstance(array, _OF_NUMPY):
        return np.ascontiguousarray(array).reshape(-1).view(np.uint8)
    return np.frombuffer(array, np.uint8)


def byte_ranges(arrays: list[Any], places: list[tuple[int, int, int]]) -> list[Any]:
    """A buffer for each array number, offset and size. Those arrays must be `is_raw_shared`."""
    return [_byte_range(arrays[number], start, size) for number, start, size in places]


def _byte_range(array: Any, start: int, size: int) -> Any:
    if isinstance(array, np.ndarray):
        return to_raw(array)[start : start + size]
    if not (array.is_cpu and array.is_contiguous() and start + size <= array.nbytes):
        raise InvalidArgument(MOVED)
    return _TensorMemory(array.untyped_storage(), array.data_ptr() + start, size)


def _dense_copy(tensor: Any) -> Any:
    copy = tensor.new_empty(tensor.shape)
    assign(copy, tensor.detach())
    return copy


def is_dense(array: Any) -> bool:
    """Whether its memory holds its elements, end to end and in C order."""
    if is_tensor(array):
        lazy = array.is_conj() or array.is_neg() or (array.data_ptr() == 0 and array.numel() > 0)
        return array.is_contiguous() and not lazy
    return bool(array.flags.c_contiguous)


def is_raw_shared(array: Any) -> bool:
    """Whether writing to `to_raw(array)` writes to the array."""
    return getattr(array, "is_cpu", True) and is_dense(array)


def bytes_of(dense: Any) -> Any:
    """The memory of a dense tensor, as a flat tensor on the same device."""
    return dense.detach().as_strided([dense.numel()], [1]).view(sys.modules["torch"].uint8)


def to_writable_raw(tensor: Any) -> Raw:
    """The memory of a tensor that is about to be filled. Autograd sees a change in place."""
    raw = to_raw(tensor)
    if not is_raw_shared(tensor):
        raise InvalidArgument("the tensor must be contiguous, and on the CPU")
    if not tensor.is_inference():
        sys.modules["torch"].autograd.graph.increment_version(tensor)
    return raw


def from_raw(spec: Spec, raw: Raw) -> Any:
    """An array over the memory of `raw`, which for a tensor may be as from `bytes_of`."""
    if len(raw) != spec.size:
        raise InvalidArgument(f"an array of {spec.size} bytes is cut short at {len(raw)}")
    if spec.kind == "bytes":
        return raw.tobytes()
    if spec.kind == "torch":
        torch = _imports.load("torch")
        dtype = getattr(torch, spec.dtype)
        if spec.size == 0:
            empty = torch.empty(0, dtype=dtype, device=getattr(raw, "device", "cpu"))
            return empty.reshape(spec.shape)
        flat: Any = raw if is_tensor(raw) else torch.from_numpy(raw)
        flat = flat.view(dtype)
        return flat if [*flat.shape] == spec.shape else flat.reshape(spec.shape)
    # Fields can be renamed in place, so no two arrays may share a dtype that has any.
    cached = _parse_dtype(spec.dtype)
    array = np.frombuffer(raw, cached if cached.names is None else copy.deepcopy(cached))
    if [len(array)] != spec.shape:
        array = array.reshape(spec.shape)
    return array[()] if spec.kind == "scalar" else array


def assign(target: Any, source: Any) -> None:
    if not is_tensor(target):
        target[...] = source
    elif (
        target.itemsize == 1
        and target.dtype == source.dtype
        and not (target.is_neg() or source.is_neg())
    ):
        byte = sys.modules["torch"].uint8  # The dtypes of under a byte cannot be copied.
        target.detach().view(byte).copy_(source.view(byte))
    else:
        target.detach().copy_(source)
