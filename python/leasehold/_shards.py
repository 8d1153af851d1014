"""Arrays of which a process has only a part: DTensors, and shards that the caller describes."""

import math
import operator
import sys
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays, _tree
from leasehold._arrays import Spec
from leasehold._errors import InvalidArgument


class Shard:
    """`data` is the part of an array of `global_shape` that begins at index `offset`."""

    def __init__(self, data: Any, global_shape: Sequence[int], offset: Sequence[int]) -> None:
        if not (_arrays.is_tensor(data) or isinstance(data, np.ndarray)):
            raise TypeError(f"a shard holds a tensor or a NumPy array, not {type(data).__name__}")
        self.data = data
        self.global_shape = tuple(map(operator.index, global_shape))
        self.offset = tuple(map(operator.index, offset))

    def __repr__(self) -> str:
        return f"Shard({[*self.data.shape]} at {[*self.offset]} of {[*self.global_shape]})"


class Box(NamedTuple):
    """A block of an array's elements."""

    offset: tuple[int, ...]
    shape: tuple[int, ...]

    @classmethod
    def whole(cls, shape: Sequence[int]) -> "Box":
        return cls((0,) * len(shape), tuple(shape))

    @property
    def elements(self) -> int:
        return math.prod(self.shape)

    def overlap(self, other: "Box") -> "Box":
        starts = [*map(max, self.offset, other.offset)]
        ends = map(min, map(operator.add, *self), map(operator.add, *other))
        sizes = (max(end - start, 0) for start, end in zip(starts, ends, strict=True))
        return Box(tuple(starts), tuple(sizes))

    def within(self, outer: "Box") -> "Box":
        return Box(tuple(map(operator.sub, self.offset, outer.offset)), self.shape)

    def pieces(self, most: int) -> Iterator["Box"]:
        """Boxes of at most that many elements, which follow each other in C order."""
        if self.elements <= most:
            yield self
            return
        dim = next(d for d, size in enumerate(self.shape) if size > 1)
        step = max(most // math.prod(self.shape[dim + 1 :]), 1)
        for at in range(0, self.shape[dim], step):
            offset, shape = [*self.offset], [*self.shape]
            offset[dim] += at
            shape[dim] = min(step, shape[dim] - at)
            yield from Box(tuple(offset), tuple(shape)).pieces(most)

    def of(self, array: Any) -> Any:
        if self.shape == tuple(array.shape):
            return array
        return array[tuple(slice(at, at + size) for at, size in zip(*self, strict=True))]


class Local(NamedTuple):
    """What this process has of one array."""

    given: Any
    data: Any
    spec: Spec  # Of the whole array.
    box: Box

    @property
    def identity(self) -> Hashable:
        """The same for tied arrays, which are one memory under several names."""
        data = self.data
        memory: Hashable
        if _arrays.is_tensor(data):
            memory = data.device, data.data_ptr(), data.stride(), data.is_conj(), data.is_neg()
        elif isinstance(data, np.ndarray):
            memory = data.__array_interface__["data"][0], data.strides
        else:
            memory = (id(data),)
        dtypes = getattr(data, "dtype", None), self.spec.dtype  # They differ if it is to be cast.
        return memory, self.spec.kind, dtypes, tuple(self.spec.shape), self.box


def item_size(spec: Spec) -> int:
    return spec.size // max(math.prod(spec.shape), 1)


def is_dtensor(value: object) -> bool:
    module = sys.modules.get("torch.distributed.tensor")
    return module is not None and isinstance(value, module.DTensor)


def split(value: Any, *, exact: bool = True) -> tuple[_tree.Layout, dict[_tree.Path, Local]]:
    """As `_tree.split`, with the whole arrays in the layout."""
    parts: dict[int, Local] = {}

    def describe(leaf: Any) -> Spec | None:
        if not (isinstance(leaf, Shard) or is_dtensor(leaf)):
            return None
        parts[id(leaf)] = _local(leaf, leaf if isinstance(leaf, Shard) else shard_of(leaf))
        return parts[id(leaf)].spec

    layout, leaves = _tree.split(value, exact=exact, special=describe)
    found = {}
    for (path, leaf), spec in zip(leaves.items(), layout.specs, strict=True):
        local = parts.get(id(leaf)) or Local(leaf, leaf, spec, Box.whole(spec.shape))
        fits = len(local.box.offset) == len(local.box.shape) == len(spec.shape) and (
            local.box.elements == 0 or local.box.overlap(Box.whole(spec.shape)) == local.box
        )
        if not fits:
            raise InvalidArgument(f"{[*path]} is {leaf}, which lies outside its array")
        found[path] = local
    return layout, found


def _local(given: Any, shard: Shard) -> Local:
    data = shard.data
    spec = _arrays.describe(data)
    size = math.prod(shard.global_shape) * data.itemsize
    whole = spec._replace(shape=[*shard.global_shape], size=size)
    return Local(given, data, whole, Box(shard.offset, tuple(data.shape)))


def shard_of(tensor: Any) -> Shard:
    mesh, placements = tensor.device_mesh, tensor.placements
    data = tensor._local_tensor.detach()
    if hasattr(data, "wait"):  # The result of a collective that may still be running.
        data = data.wait()
    for i, placement in enumerate(placements):
        if placement.is_partial():
            raise TypeError("each rank has a partial sum; redistribute it first")
        # FSDP over tensor parallelism strides its shards by the ranks that split them again.
        later = range(i + 1, len(placements))
        if (factor := getattr(placement, "split_factor", 1)) > 1 and factor != math.prod(
            mesh.size(j) for j in later if getattr(placements[j], "dim", None) == placement.dim
        ):
            raise TypeError(f"a rank's part of {placement} is not one block; redistribute it first")
    if mesh.get_coordinate() is None:
        return Shard(data.new_empty([0] * max(tensor.ndim, 1)), tensor.shape, [0] * tensor.ndim)
    offset, shape = [0] * tensor.ndim, [*tensor.shape]
    # A strided shard is cut from what the later placements leave, as FSDP does. PyTorch's own
    # helper says otherwise where the sizes are uneven.
    order: list[int] = []
    for i, placement in reversed([*enumerate(placements)]):
        if hasattr(placement, "dim"):
            order.insert(len(order) if getattr(placement, "split_factor", 1) > 1 else 0, i)
    for i in order:
        dim = placements[i].dim
        chunk = -(-shape[dim] // mesh.size(i))
        start = min(chunk * _position(mesh, i), shape[dim])
        offset[dim] += start
        shape[dim] = min(chunk, shape[dim] - start)
    if shape != [*data.shape] and (math.prod(shape) > 0 or data.numel() > 0):
        raise TypeError(f"its local shape is {[*data.shape]}, where {shape} was expected")
    return Shard(data, tensor.shape, offset)


def _position(mesh: Any, dim: int) -> int:
    """Collective calls join shards in the order of the process group, not that of the mesh."""
    try:
        return int(mesh.get_local_rank(dim))
    except RuntimeError:  # A mesh that was unpickled may have no group. Its ranks were in order.
        own = mesh.get_coordinate()
        ranks = mesh.mesh[(*own[:dim], slice(None), *own[dim + 1 :])]
        return int((ranks < ranks[own[dim]]).sum())


def meshes(parts: dict[_tree.Path, Local]) -> list[Any]:
    """Those of the DTensors, in an order that is the same on every rank."""
    return meshes_among(part.given for part in parts.values())


def meshes_of_refused(value: Any) -> list[Any]:
    """The same for a value that `split` may refuse, as far as PyTorch can look into it."""
    if "torch.distributed.tensor" not in sys.modules:
        return []
    try:
        return meshes_among(sys.modules["torch.utils._pytree"].tree_leaves(value))
    except RecursionError:
        return []


def meshes_among(leaves: Iterable[Any]) -> list[Any]:
    found = (leaf.device_mesh for leaf in leaves if is_dtensor(leaf))
    return [*{id(mesh): mesh for mesh in found}.values()]
