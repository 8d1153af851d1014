"""A module that loads by code of its own may first read or change its tensors, as when it unmerges
an adapter. So a fetch leaves those alone, and fills copies for that code to load."""

import copy
import sys
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from leasehold._arrays import is_tensor
from leasehold._modules import is_plain, local, place_of, storage_of, tree
from leasehold._pairing import is_extra_state
from leasehold._tree import Layout, Path, specs_by_path


def set_apart(module: Any, state: Any, published: Layout | None) -> dict[Any, Any]:
    """Gives those copies, nested as in the state and tied as the tensors are.

    They have the `published` dtypes, since that code may convert them in its own way.
    """
    tensors = [each for _, part in tree(module) for each in _seen_by_own_code(part)]
    if not tensors:
        return {}
    dtypes = _dtypes_of(published) if published else {}
    try:
        return _Copier(tensors, dtypes, None).copies_in(state)
    except sys.modules["torch"].cuda.OutOfMemoryError:
        pass  # Its traceback keeps the copies until here.
    return _Copier(tensors, dtypes, "cpu").copies_in(state)


def are_as_published(copies: dict[Any, Any], published: Layout) -> bool:
    def dtype_at(path: Path) -> Any:
        value: Any = copies
        for key in path:
            value = value.get(key) if isinstance(value, dict) else None
        return value.dtype if is_tensor(value) else None

    return all(dtype_at(path) in (None, dtype) for path, dtype in _dtypes_of(published).items())


def _dtypes_of(published: Layout) -> dict[Path, Any]:
    places = specs_by_path(published).items()
    torch = sys.modules["torch"]
    return {path: getattr(torch, spec.dtype) for path, spec in places if spec.kind == "torch"}


def _seen_by_own_code(part: Any) -> Iterator[Any]:
    """Extra state is set after a module's own tensors are loaded, and before its children's."""
    has_own_load = not all(map(_is_pytorchs, _loaders(part)))
    if has_own_load or not _is_pytorchs(part.set_extra_state):
        for path, below in tree(part):
            if has_own_load or path:
                yield from _tensors_among(vars(below))


def _tensors_among(attributes: dict[str, Any]) -> Iterator[Any]:
    """Parameters and buffers are in dicts, and a module may save a plain attribute too."""
    for value in [*attributes.values()]:
        inner = [*value.values()] if isinstance(value, dict) else value
        items = inner if isinstance(inner, list | tuple) else [inner]
        yield from (each for each in items if is_tensor(each) and is_plain(local(each)))


def _loaders(part: Any) -> Iterator[Any]:
    yield part.load_state_dict
    yield part._load_from_state_dict
    yield from vars(part).get("_load_state_dict_pre_hooks", {}).values()


def _is_pytorchs(function: Any) -> bool:
    for wrapped in "hook", "func":
        function = getattr(function, wrapped, function)
    # A decorator gives its wrapper the `__module__` of what it wraps.
    homes = (
        getattr(function, "__module__", ""),
        getattr(function, "__globals__", {}).get("__name__"),
    )
    return all(str(each).startswith("torch.") for each in homes)


class _Copier:
    def __init__(self, tensors: list[Any], dtypes: dict[Path, Any], device: str | None) -> None:
        self._storages = {*map(storage_of, tensors)}
        self._addresses = {local(each).data_ptr() for each in tensors}
        self._dtypes, self._device = dtypes, device
        self._by_place: dict[Any, Any] = {}
        self._memo: dict[int, Any] = {}  # With it, views of one storage get views of one copy.

    def copies_in(self, state: Any, path: Path = ()) -> dict[Any, Any]:
        found = (
            (key, self._copy(state[key], (*path, key))) for key in state if not is_extra_state(key)
        )
        return {key: each for key, each in found if each is not None}

    def _copy(self, value: Any, path: Path) -> Any:
        if isinstance(value, Mapping):
            return self.copies_in(value, path) or None
        if isinstance(value, np.ndarray) and value.ctypes.data in self._addresses:
            place = value.ctypes.data, value.dtype, value.shape, value.strides
            return self._by_place.setdefault(place, value.copy())
        if not is_plain(local(value)) or storage_of(value) not in self._storages:
            return None
        dtype = self._dtypes.get(path, value.dtype)
        if (key := (place_of(value), dtype)) not in self._by_place:
            self._by_place[key] = self._clone(value.detach(), dtype)
        return self._by_place[key]

    def _clone(self, tensor: Any, dtype: Any) -> Any:
        if type(tensor) is not sys.modules["torch"].Tensor:
            return tensor.to(dtype, copy=True)
        if self._device is None and tensor.dtype == dtype:
            return copy.deepcopy(tensor, self._memo)
        return tensor.to(self._device or tensor.device, dtype, copy=True)
