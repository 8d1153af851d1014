"""The caller's arrays that a fetch fills in place."""

import sys
from collections.abc import Iterable
from typing import Any

import numpy as np

from leasehold import _arrays, _shards
from leasehold._arrays import Spec, is_tensor
from leasehold._errors import InvalidArgument
from leasehold._shards import Local
from leasehold._tree import Path
from leasehold._weight_index import name


def split(into: Any) -> dict[Path, Local]:
    """Raises unless each element of each array has writable memory of its own."""
    targets = _shards.split(into, exact=False)[1]
    for path, (_, data, spec, box) in targets.items():
        if spec.kind not in ("numpy", "torch") or box.elements == 0:
            continue
        if spec.kind == "numpy" and not data.flags.writeable:
            raise InvalidArgument(f"{[*path]} is read-only")
        steps = zip(box.shape, data.stride() if is_tensor(data) else data.strides, strict=True)
        if any(size > 1 and step == 0 for size, step in steps):
            raise InvalidArgument(f"{[*path]} is expanded, so its elements share their memory")
    return targets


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
