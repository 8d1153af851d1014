"""NumPy arrays and PyTorch tensors as plain bytes, and back.

Memory is shared wherever the layout allows. PyTorch is imported only to make a tensor.
"""

import ast
import functools
import sys
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import NDArray

from leasehold._errors import InvalidArgument

Raw = NDArray[np.uint8]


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
    if is_tensor(array):
        if array.is_nested or array.is_quantized or str(array.layout) != "torch.strided":
            raise TypeError("only dense tensors can be stored, not nested, sparse or quantized")
        return Spec("torch", str(array.dtype).removeprefix("torch."), [*array.shape], array.nbytes)
    if not isinstance(array, np.ndarray | np.generic):
        return Spec("bytes", "", [len(array)], len(array))
    if isinstance(array, np.ma.MaskedArray):
        raise TypeError("a masked array would lose its mask; store its data and mask")
    kind = "numpy" if isinstance(array, np.ndarray) else "scalar"
    return Spec(kind, _dtype_text(array.dtype), [*array.shape], array.nbytes)


@functools.lru_cache(maxsize=256)
def _dtype_text(dtype: np.dtype[Any]) -> str:
    """The dtype as in a .npy file."""
    if dtype.hasobject or descr_to_dtype(dtype_to_descr(dtype)) != dtype:
        raise TypeError(f"arrays of dtype {dtype} cannot be stored without pickle")
    return repr(dtype_to_descr(dtype))


@functools.lru_cache(maxsize=256)
def _parse_dtype(text: str) -> np.dtype[Any]:
    return descr_to_dtype(ast.literal_eval(text))


def to_raw(array: Any) -> Raw:
    """The elements in C order. It is a copy only if they are scattered or on a device."""
    if is_tensor(array):
        dense = array.detach().resolve_conj().resolve_neg().cpu().contiguous()
        flat = dense.as_strided((dense.numel(),), (1,))
        return cast(Raw, flat.view(sys.modules["torch"].uint8).numpy())
    if isinstance(array, np.ndarray | np.generic):
        return np.ascontiguousarray(array).reshape(-1).view(np.uint8)
    return np.frombuffer(array, np.uint8)


def is_raw_shared(array: Any) -> bool:
    """Whether writing to `to_raw(array)` writes to the array."""
    if is_tensor(array):
        return array.is_cpu and array.is_contiguous() and not (array.is_conj() or array.is_neg())
    return bool(array.flags.c_contiguous)


def from_raw(spec: Spec, raw: Raw) -> Any:
    """An array over the memory of `raw`."""
    if len(raw) != spec.size:
        raise InvalidArgument(f"an array of {spec.size} bytes is cut short at {len(raw)}")
    if spec.kind == "bytes":
        return raw.tobytes()
    if spec.kind == "torch":
        import torch

        dtype = getattr(torch, spec.dtype)
        if spec.size == 0:
            return torch.empty(spec.shape, dtype=dtype)
        return torch.from_numpy(raw).view(dtype).reshape(spec.shape)
    array = np.frombuffer(raw, _parse_dtype(spec.dtype)).reshape(spec.shape)
    return array[()] if spec.kind == "scalar" else array


def assign(target: Any, source: Any) -> None:
    if is_tensor(target):
        target.detach().copy_(source)
    else:
        target[...] = source
