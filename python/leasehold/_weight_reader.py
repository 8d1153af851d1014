"""Works out which stored bytes a fetch needs and where each goes, and then reads them."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays, _shards, _targets, _tree
from leasehold._arrays import Raw, Spec, is_tensor
from leasehold._errors import InvalidArgument
from leasehold._leased import Leased
from leasehold._native import Client
from leasehold._shards import Box, Local
from leasehold._weight_index import Block, Index
from leasehold._weight_sets import WeightSet

# Bounds the staging memory for arrays that are cast, strided or on a device.
BATCH_BYTES = 256 << 20


class Runs(NamedTuple):
    """`number` runs of `length` bytes, which begin `stride` bytes apart."""

    offset: int
    length: int
    stride: int
    number: int


def runs_of(box: Box, shape: tuple[int, ...], item_size: int, start: int) -> Iterator[Runs]:
    """The bytes of `box`, in C order, in an array of `shape` that is stored from `start`."""
    strides = [math.prod(shape[d + 1 :]) * item_size for d in range(len(shape))]
    start += sum(at * stride for at, stride in zip(box.offset, strides, strict=True))
    *outer, inner = [d for d in range(len(shape)) if box.shape[d] != shape[d]] or [0]
    length = math.prod(box.shape[inner:]) * item_size
    # The runs are evenly spaced as far out as the next dimension that is cut.
    even = outer[-1] if outer else 0
    number = math.prod(box.shape[even:inner])
    for index in np.ndindex(*box.shape[:even]):
        offset = start + sum(i * stride for i, stride in zip(index, strides, strict=False))
        yield Runs(offset, length, strides[inner - 1] if inner else length, number)


class _Copy:
    """Some of one block, which is read once however many arrays it fills."""

    def __init__(self, spec: Spec, runs: list[Runs]) -> None:
        self.spec = spec
        self.runs = runs
        self.in_place: Raw | None = None
        self.others: list[Any] = []  # Arrays that are assigned from what was read.

    def add(self, target: Any, spec: Spec) -> None:
        if (
            self.in_place is None
            and spec.dtype == self.spec.dtype
            and _arrays.is_raw_shared(target)
        ):
            self.in_place = _arrays.to_raw(target)
        else:
            self.others.append(target)


class _Want(NamedTuple):
    """What one copy takes from one shard."""

    copy: _Copy
    runs: Runs  # From the start of the shard.
    start: int  # In the copy's bytes.


class Reading:
    """The reading of one set, into `targets` or else into new arrays."""

    def __init__(
        self, weight_set: WeightSet, index: Index, targets: dict[_tree.Path, Local] | None
    ) -> None:
        self.set = weight_set
        self.index = index
        self._targets = targets
        self._copies: dict[tuple[Block, Box], _Copy] = {}
        self._filled: dict[int, Any] = {}
        self._new: dict[int, Raw] = {}
        self._plan_new(range(len(index.blocks)) if targets is None else self._plan_filled(targets))
        self._wants: dict[tuple[int, int], list[_Want]] = defaultdict(list)
        for (block, _), copy in self._copies.items():
            self._share_out(block.stream, copy)
        self.keys = [weight_set.key(*shard) for shard in self._wants]

    def _plan_new(self, numbers: Iterable[int]) -> None:
        tied: dict[tuple[Block, ...], Raw] = {}
        for number in numbers:
            spec, blocks = self.index.layout.specs[number], self.index.blocks[number]
            if tuple(blocks) not in tied:
                raw = tied[tuple(blocks)] = _arrays.allocate(spec.size)
                if spec.size > 0:
                    array = raw.view(f"V{_shards.item_size(spec)}").reshape(spec.shape)
                    plain = _arrays.describe(array)
                    self._plan(plain, blocks, Local(array, array, plain, Box.whole(spec.shape)))
            self._new[number] = tied[tuple(blocks)]

    def _plan_filled(self, targets: dict[_tree.Path, Local]) -> list[int]:
        """Gives the numbers of the targets that cannot be filled in place: bytes and scalars."""
        layout = self.index.layout
        numbers = {path: i for i, path in enumerate(_tree.paths(layout))}
        last_of_tied = {}
        for path, target in targets.items():
            if (number := numbers.get(path)) is None:
                raise InvalidArgument(f"the published weights have no array {[*path]}")
            _targets.check_match(target.spec, layout.specs[number], path)
            if target.spec.kind in ("numpy", "torch"):
                self._filled[number] = target.given if is_tensor(target.given) else target.data
                last_of_tied[target.identity] = number, target
        for number, target in last_of_tied.values():
            self._plan(layout.specs[number], self.index.blocks[number], target)
        return [numbers[path] for path in targets if numbers[path] not in self._filled]

    def _plan(self, spec: Spec, blocks: list[Block], target: Local) -> None:
        item_size = _shards.item_size(spec)
        for block in blocks:
            box = block.box.overlap(target.box)
            if box.elements == 0:
                continue
            if (block, box) not in self._copies:
                runs = runs_of(box.within(block.box), block.box.shape, item_size, block.start)
                part = spec._replace(shape=[*box.shape], size=box.elements * item_size)
                self._copies[block, box] = _Copy(part, [*runs])
            data = target.data.detach() if is_tensor(target.data) else target.data
            self._copies[block, box].add(box.within(target.box).of(data), target.spec)

    def _share_out(self, stream: int, copy: _Copy) -> None:
        size = self.set.shard_bytes
        start = 0
        for runs in copy.runs:
            end = runs.offset + (runs.number - 1) * runs.stride + runs.length
            for part in range(runs.offset // size, (end - 1) // size + 1):
                shifted = runs._replace(offset=runs.offset - part * size)
                self._wants[stream, part].append(_Want(copy, shifted, start))
            start += runs.length * runs.number

    def prefetch(self, client: Client, seconds: float) -> None:
        """Mirrors the shards on this host as they are put. The ranks write side by side."""
        shards = sorted(self._wants, key=lambda each: (each[1] + 1) / self.set.sizes[each[0]])
        wanted = [
            (self.set.key(*each), [want.runs for want in self._wants[each]]) for each in shards
        ]
        client._prefetch(wanted, seconds, self.set.claim, self.index.busy_hosts)

    def read(self, leased: Leased) -> Any:
        """Fills the arrays and gives the state, or raises `LeaseInvalid`."""
        _targets.note_change((self._targets or {}).values())
        shards = sorted(self._wants)
        last_shard = {want.copy: shard for shard in shards for want in self._wants[shard]}
        memory: dict[_Copy, Raw] = {}
        for batch in self._batches(shards):
            slices = {}
            for shard in batch:
                slices[self.set.key(*shard)] = [_slice(want, memory) for want in self._wants[shard]]
            leased.read_slices(slices)
            for copy in [copy for copy in memory if last_shard[copy] <= batch[-1]]:
                raw = memory.pop(copy)
                for target in copy.others:
                    _arrays.assign(target, _arrays.from_raw(copy.spec, raw))
        layout = self.index.layout
        new = {i: _arrays.from_raw(layout.specs[i], raw) for i, raw in self._new.items()}
        return layout.build([self._filled.get(i, new.get(i)) for i in range(len(layout.specs))])

    def _batches(self, shards: list[tuple[int, int]]) -> list[list[tuple[int, int]]]:
        staged = sum(copy.spec.size for copy in self._copies.values() if copy.in_place is None)
        count = max(BATCH_BYTES // self.set.shard_bytes if staged > BATCH_BYTES else len(shards), 1)
        return [shards[first : first + count] for first in range(0, len(shards), count)]


def _slice(want: _Want, memory: dict[_Copy, Raw]) -> tuple[Runs, Raw]:
    copy = want.copy
    if copy not in memory:
        memory[copy] = _arrays.allocate(copy.spec.size) if copy.in_place is None else copy.in_place
    return want.runs, memory[copy][want.start : want.start + want.runs.length * want.runs.number]
