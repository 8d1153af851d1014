"""Works out which stored bytes a fetch needs and where each goes, and then reads them.

A read that returns leaves each of the caller's arrays as published. Where that depends on the
values, as for an array that cannot be filled or two that share memory, those are read and checked
before anything is written.
"""

import math
from collections.abc import Hashable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays, _overlaps, _pairing, _shards, _targets, _tree
from leasehold._arrays import Raw, Spec, is_tensor
from leasehold._errors import InvalidArgument
from leasehold._native import Snapshot
from leasehold._overlaps import Footprint
from leasehold._pairing import Pair
from leasehold._shards import Box, Local
from leasehold._targets import Targets
from leasehold._weight_index import Block, Index, name

# Bounds the staging memory for arrays that are cast, strided or on a device.
BATCH_BYTES = 256 << 20


class Runs(NamedTuple):
    """`number` runs of `length` bytes, which begin `stride` bytes apart in a stream."""

    stream: int
    offset: int
    length: int
    stride: int
    number: int


def runs_of(box: Box, block: Block, item_size: int) -> Iterator[Runs]:
    """The bytes of a part of `block`, in C order."""
    box, shape = box.within(block.box), block.box.shape
    strides = [math.prod(shape[d + 1 :]) * item_size for d in range(len(shape))]
    start = block.start + sum(at * stride for at, stride in zip(box.offset, strides, strict=True))
    *outer, inner = [d for d in range(len(shape)) if box.shape[d] != shape[d]] or [0]
    length = math.prod(box.shape[inner:]) * item_size
    # The runs are evenly spaced as far out as the next dimension that is cut.
    even = outer[-1] if outer else 0
    number = math.prod(box.shape[even:inner])
    for index in np.ndindex(*box.shape[:even]):
        offset = start + sum(i * stride for i, stride in zip(index, strides, strict=False))
        yield Runs(block.stream, offset, length, strides[inner - 1] if inner else length, number)


class _Copy:
    """Some of one block, which is read once however many arrays it fills."""

    def __init__(self, spec: Spec, runs: list[Runs]) -> None:
        self.spec = spec
        self.runs = runs
        self.is_checked = False
        self.in_place: Raw | None = None
        self.others: list[Any] = []  # Arrays that are assigned from what was read.

    def add(self, target: Any, spec: Spec) -> None:
        if (
            self.in_place is None
            and not self.is_checked
            and spec.dtype == self.spec.dtype
            and _arrays.is_raw_shared(target)
        ):
            self.in_place = _arrays.to_raw(target)
        else:
            self.others.append(target)

    def buffers(self, raw: Raw) -> Iterator[Raw]:
        """The part of `raw` that each of the runs fills."""
        start = 0
        for runs in self.runs:
            yield raw[start : (start := start + runs.length * runs.number)]


class _Part(NamedTuple):
    """Some of one of the caller's arrays, and the copy that has its published value."""

    path: _tree.Path
    copy: _Copy
    data: Any


class Reading:
    """The reading of one set, into `targets` or else into new arrays."""

    def __init__(self, index: Index, targets: Targets | None) -> None:
        self.index = index
        self._targets = [*targets.arrays.values()] if targets else []
        self._copies: dict[tuple[Block, Box, str], _Copy] = {}
        self._given: dict[int, Any] = {}
        self._new: dict[int, Raw] = {}
        self._fixed: list[_Part] = []
        self._overlapping: list[list[_Part]] = []
        if targets is None:
            self._plan_new(range(len(index.blocks)))
        else:
            self._plan_given(_pairing.pairs(targets.layout, index.layout))
            if targets.loaded:
                _pairing.check_keys(targets.loaded, index.layout)
                self._plan_new(_tree.numbers_under(index.layout, targets.loaded))
        places = sorted(self._copies, key=lambda each: (each[0].start, each[0].stream))
        copies = [self._copies[place] for place in places]
        self._checked = [copy for copy in copies if copy.is_checked]
        self._unchecked = [copy for copy in copies if not copy.is_checked]
        self.ranges = [runs for copy in self._checked + self._unchecked for runs in copy.runs]

    def _plan_new(self, numbers: Iterable[int]) -> None:
        tied: dict[tuple[Block, ...], Raw] = {}
        for number in numbers:
            spec, blocks = self.index.layout.specs[number], self.index.blocks[number]
            if tuple(blocks) not in tied:
                raw = tied[tuple(blocks)] = _arrays.allocate(spec.size)
                if spec.size > 0:
                    array = raw.view(f"V{_shards.item_size(spec)}").reshape(spec.shape)
                    plain = _arrays.describe(array)
                    target = Local(array, array, plain, Box.whole(spec.shape))
                    for copy, data in self._cut(plain, blocks, target):
                        copy.add(data, plain)
            self._new[number] = tied[tuple(blocks)]

    def _plan_given(self, pairs: list[Pair]) -> None:
        distinct: dict[Hashable, Pair] = {}  # Names that are tied on both sides are filled once.
        for pair in pairs:
            target, spec = self._targets[pair.own], self.index.layout.specs[pair.published]
            self._given[pair.published] = target.given if is_tensor(target.given) else target.data
            if pair.is_fixed:
                if target.spec != spec:
                    raise _pairing.unfillable(pair.path, f"was published as {name(spec)}")
                self._fixed += self._to_check(pair)
                continue
            _targets.check_match(target.spec, spec, pair.path)
            if target.box.elements > 0:
                distinct[target.identity, tuple(self.index.blocks[pair.published])] = pair
        filled = [*distinct.values()]
        for group in _overlaps.groups([Footprint.of(self._targets[p.own].data) for p in filled]):
            self._overlapping.append([part for i in group for part in self._to_check(filled[i])])
        for pair in filled:
            for _, copy, data in self._parts(pair):
                copy.add(data, self._targets[pair.own].spec)

    def _to_check(self, pair: Pair) -> list[_Part]:
        parts = self._parts(pair)
        for part in parts:
            part.copy.is_checked = True
        return parts

    def _parts(self, pair: Pair) -> list[_Part]:
        spec, blocks = self.index.layout.specs[pair.published], self.index.blocks[pair.published]
        return [
            _Part(pair.path, *each) for each in self._cut(spec, blocks, self._targets[pair.own])
        ]

    def _cut(self, spec: Spec, blocks: list[Block], target: Local) -> Iterator[tuple[_Copy, Any]]:
        """Each copy that has some of the target, and that part of it."""
        item_size = _shards.item_size(spec)
        data = target.data.detach() if is_tensor(target.data) else target.data
        data = _arrays.to_raw(data) if isinstance(data, bytes) else data
        for block in blocks:
            box = block.box.overlap(target.box)
            if box.elements == 0:
                continue
            if (place := (block, box, spec.dtype)) not in self._copies:
                part = spec._replace(shape=[*box.shape], size=box.elements * item_size)
                self._copies[place] = _Copy(part, [*runs_of(box, block, item_size)])
            yield self._copies[place], box.within(target.box).of(data)

    def read(self, snapshot: Snapshot) -> Any:
        """Fills the arrays and gives the state, or raises `LeaseInvalid` or `InvalidArgument`."""
        first = 0
        for batch in [self._checked, *self._batches()]:
            memory = {
                copy: _arrays.allocate(copy.spec.size) if copy.in_place is None else copy.in_place
                for copy in batch
            }
            buffers = [buffer for copy in batch for buffer in copy.buffers(memory[copy])]
            snapshot.read(buffers, first)
            first += len(buffers)
            if batch is self._checked:
                self._check(memory)
                _targets.note_change(self._targets)
            for copy in batch:
                for target in copy.others:
                    _arrays.assign(target, _arrays.from_raw(copy.spec, memory[copy]))
            del memory, buffers
        layout = self.index.layout
        new = {i: _arrays.from_raw(layout.specs[i], raw) for i, raw in self._new.items()}
        return layout.build([self._given.get(i, new.get(i)) for i in range(len(layout.specs))])

    def _check(self, memory: dict[_Copy, Raw]) -> None:
        for path, copy, data in self._fixed:
            if not np.array_equal(_arrays.to_raw(data), memory[copy]):
                raise _pairing.unfillable(path, "was published with another value")
        for parts in self._overlapping:
            values = [(data, _arrays.from_raw(copy.spec, memory[copy])) for _, copy, data in parts]
            writes = [(Footprint.of(to), _targets.bytes_once_assigned(to, v)) for to, v in values]
            if (spoiled := _overlaps.first_spoiled(writes)) is not None:
                place = writes[spoiled][0]
                sharing = {
                    part.path: [*part.path]
                    for part in parts
                    if place.overlaps(Footprint.of(part.data))
                }
                raise InvalidArgument(
                    f"{' and '.join(map(str, sharing.values()))} share memory, but were "
                    "published with different values"
                )

    def _batches(self) -> Iterator[list[_Copy]]:
        batch: list[_Copy] = []
        staged = 0
        for copy in self._unchecked:
            batch.append(copy)
            staged += copy.spec.size if copy.in_place is None else 0
            if staged >= BATCH_BYTES:
                yield batch
                batch, staged = [], 0
        yield batch
