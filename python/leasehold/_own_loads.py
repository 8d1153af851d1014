"""A module that loads by code of its own may first read or change its tensors, as when it unmerges
an adapter. So a fetch leaves those alone, and fills copies for that code to load."""

import copy
import sys
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from leasehold._modules import is_plain, local, place_of, storage_of, tensors_of, tree
from leasehold._pairing import is_extra_state


def set_apart(module: Any, state: Any) -> dict[Any, Any]:
    """Gives those copies, which are tied as the tensors are, nested as in the state."""
    tensors = [
        each
        for _, part in tree(module)
        if _has_own_load(part)
        for _, below in tree(part)
        for _, each in tensors_of(below)
    ]
    if not tensors:
        return {}
    try:
        return _Copier(tensors, None).copies_in(state)
    except sys.modules["torch"].cuda.OutOfMemoryError:
        pass  # Its traceback keeps the copies until here.
    return _Copier(tensors, "cpu").copies_in(state)


def _has_own_load(part: Any) -> bool:
    return any(not _is_pytorchs(each) for each in _loaders(part))


def _loaders(part: Any) -> Iterator[Any]:
    yield part.load_state_dict
    yield part._load_from_state_dict
    yield from vars(part).get("_load_state_dict_pre_hooks", {}).values()


def _is_pytorchs(function: Any) -> bool:
    for wrapped in "hook", "func":
        function = getattr(function, wrapped, function)
    return str(getattr(function, "__module__", "")).startswith("torch.")


class _Copier:
    def __init__(self, tensors: list[Any], device: str | None) -> None:
        self._storages = {*map(storage_of, tensors)}
        self._addresses = {local(each).data_ptr() for each in tensors}
        self._device = device
        self._by_place: dict[Any, Any] = {}
        self._memo: dict[int, Any] = {}  # With it, views of one storage get views of one copy.

    def copies_in(self, state: Any) -> dict[Any, Any]:
        found = ((key, self._copy(each)) for key, each in state.items() if not is_extra_state(key))
        return {key: each for key, each in found if each is not None}

    def _copy(self, value: Any) -> Any:
        if isinstance(value, Mapping):
            return self.copies_in(value) or None
        if isinstance(value, np.ndarray) and value.ctypes.data in self._addresses:
            place = value.ctypes.data, value.dtype, value.shape, value.strides
            return self._by_place.setdefault(place, value.copy())
        if not is_plain(local(value)) or storage_of(value) not in self._storages:
            return None
        if place_of(value) not in self._by_place:
            self._by_place[place_of(value)] = self._clone(value.detach())
        return self._by_place[place_of(value)]

    def _clone(self, tensor: Any) -> Any:
        if type(tensor) is not sys.modules["torch"].Tensor:
            return tensor.clone()
        if self._device is None:
            return copy.deepcopy(tensor, self._memo)
        return tensor.to(self._device, copy=True)
