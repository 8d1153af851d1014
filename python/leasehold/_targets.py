"""The caller's arrays that a fetch fills in place."""

import sys
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays, _copies, _shards
from leasehold._arrays import Raw, Spec, is_tensor
from leasehold._errors import InvalidArgument
from leasehold._overlaps import Footprint
from leasehold._pairing import is_extra_state
from leasehold._shards import Local
from leasehold._tree import Layout, Path
from leasehold._weight_index import name


class Targets(NamedTuple):
    layout: Layout
    arrays: dict[Path, Local]
    loaded: frozenset[str]  # The keys of a module's state that are read anew, for it to load.

    @classmethod
    def of(cls, state: Any, *, is_of_module: bool) -> "Targets":
        """Raises unless each element of each array has writable memory of its own."""
        loaded: frozenset[str] = frozenset()
        if is_of_module:
            loaded = frozenset(k for k in state if is_extra_state(k) or not is_tensor(state[k]))
            state = {key: value for key, value in state.items() if key not in loaded}
            layout, arrays = _shards.split(state, exact=False)
        else:
            layout, arrays = _shards.split(state, exact=False, check=_copies.refuse)
        for path, (_, data, spec, box) in arrays.items():
            if spec.kind not in ("numpy", "torch") or box.elements == 0:
                continue
            if spec.kind == "numpy" and not data.flags.writeable:
                raise InvalidArgument(f"{[*path]} is read-only")
            if not _arrays.is_raw_shared(data) and Footprint.of(data).overlaps_itself():
                raise InvalidArgument(f"the elements of {[*path]} share memory, as if expanded")
        return cls(layout, arrays, loaded)


def is_module(value: object) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.nn.Module)


def sharding_groups(value: Any) -> list[Any]:
    """The process groups over which FSDP1 shards a module. Its state dict does not show them."""
    fsdp = sys.modules.get("torch.distributed.fsdp")
    if fsdp is None or not is_module(value):
        return []
    wrapped = (each for each in value.modules() if isinstance(each, fsdp.FullyShardedDataParallel))
    return [each.process_group for each in wrapped]


def bytes_once_assigned(target: Any, source: Any) -> Raw:
    """What the memory of `target` would hold, in C order."""
    if not is_tensor(target):
        return _arrays.to_raw(source.astype(target.dtype, copy=False))
    cast = source.to(target.dtype)
    cast = cast.conj() if target.is_conj() else cast
    return _arrays.to_raw(-cast if target.is_neg() else cast)


def check_match(target: Spec, published: Spec, path: Path) -> None:
    alike = target.kind == published.kind and target.shape == published.shape
    if not alike or (target.dtype != published.dtype and not _can_cast(published, target)):
        raise InvalidArgument(f"{[*path]} was published as {name(published)}, not {name(target)}")


def _can_cast(source: Spec, target: Spec) -> bool:
    """Tensors are cast as by `load_state_dict`, and NumPy's arrays as by `copyto`."""
    if 0 in (source.size, target.size):
        return True
    one, other = (
        _arrays.from_raw(spec._replace(shape=[1], size=size), np.zeros(size, np.uint8))
        for spec, size in ((each, _shards.item_size(each)) for each in (source, target))
    )
    try:
        other.copy_(one) if is_tensor(other) else np.copyto(other, one)
    except (RuntimeError, TypeError):
        return False
    return True


def note_change(targets: Iterable[Local]) -> None:
    """Tells autograd, which cannot see a write through a buffer, so that a backward raises."""
    for tensor in (each for target in targets for each in (target.given, target.data)):
        if is_tensor(tensor) and not tensor.is_inference():
            sys.modules["torch"].autograd.graph.increment_version(tensor)
