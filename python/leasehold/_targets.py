"""The caller's arrays that a fetch fills in place."""

import sys
from collections.abc import Iterable
from typing import Any

import numpy as np

from leasehold._arrays import is_tensor
from leasehold._errors import InvalidArgument
from leasehold._tree import Path


def check(target: Any, path: Path) -> None:
    """Raises unless each element of `target` has writable memory of its own."""
    if is_tensor(target):
        strides = target.stride()
        if target.is_meta or target.untyped_storage().device.type == "meta":
            raise InvalidArgument(f"{[*path]} is a meta tensor, which has no memory to fill")
        if target.numel() > 0 and target.untyped_storage().nbytes() == 0:
            raise InvalidArgument(f"the storage of {[*path]} has been freed")
    elif isinstance(target, np.ndarray):
        strides = target.strides
        if not target.flags.writeable:
            raise InvalidArgument(f"{[*path]} is read-only")
    else:
        return
    steps = zip(target.shape, strides, strict=True)
    if 0 not in target.shape and any(size > 1 and step == 0 for size, step in steps):
        raise InvalidArgument(f"{[*path]} is expanded, so its elements share their memory")


def note_change(targets: Iterable[Any]) -> None:
    """Tells autograd, which cannot see a write through a buffer, so that a backward raises."""
    for target in targets:
        if is_tensor(target) and not target.is_inference():
            sys.modules["torch"].autograd.graph.increment_version(target)
