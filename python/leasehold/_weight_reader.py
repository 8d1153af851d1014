"""Works out which stored bytes a fetch needs and where each goes, and then reads them.

A read that returns leaves each of the caller's arrays as published. Where that depends on the
values, as for an array that cannot be filled or two that share memory, those are read and checked
before anything is written.
"""

import itertools
import math
import weakref
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays, _gpus, _overlaps, _pairing, _shards, _targets, _tree
from leasehold._arrays import Raw, Spec, is_tensor
from leasehold._errors import InvalidArgument
from leasehold._native import MOST_GPU_RANGE, Snapshot
from leasehold._overlaps import Footprint
from leasehold._pairing import Pair
from leasehold._shards import Box, Shard
from leasehold._targets import Form, Target, Targets
from leasehold._weight_index import Block, Index, name

PIECE_BYTES = MOST_GPU_RANGE  # Of a copy that is staged, or goes to a GPU.
# Bounds the staging memory for arrays that are cast or strided, which is on their own device.
BATCH_BYTES = 64 << 20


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


class _Part(NamedTuple):
    """Some of one of the arrays that are filled."""

    array: int
    box: Box  # Within what this process has of it.

    def of(self, arrays: list[Any]) -> Any:
        data = arrays[self.array]
        data = data.detach() if is_tensor(data) else data
        return self.box.of(_arrays.to_raw(data) if isinstance(data, bytes) else data)


def _offset_in(target: Target, box: Box) -> int | None:
    """Where a part of it begins in its memory, if that part lies end to end."""
    item_size = _shards.item_size(target.spec)
    first = next(runs_of(box, Block(0, 0, Box.whole(target.box.shape)), item_size))
    return first.offset if target.is_raw and first.length == box.elements * item_size else None


class _Copy:
    """Some of one block, which is read once however many arrays it fills."""

    def __init__(self, spec: Spec, runs: list[Runs]) -> None:
        self.spec = spec
        self.runs = runs
        self.is_checked = False
        self.gpu: Any = None
        self.in_place: tuple[int, int] | None = None  # An array, and an offset in its bytes.
        self.others: list[_Part] = []  # They are assigned from what was read.
        self.exact: _Part | None = None  # One of those that is not cast.

    def add(self, part: _Part, target: Target) -> None:
        is_exact = target.spec.dtype == self.spec.dtype
        if self.in_place is None and not self.is_checked:
            self.gpu = target.gpu
            if is_exact and (offset := _offset_in(target, part.box)) is not None:
                self.in_place = part.array, offset
                return
        self.others.append(part)
        self.exact = part if is_exact else self.exact


class _Checked(NamedTuple):
    path: _tree.Path
    copy: _Copy
    part: _Part


class _Batch:
    """The copies that one call reads."""

    def __init__(self, copies: list[_Copy], arrays: int) -> None:
        self.gpu = copies[0].gpu if copies else None
        self.staged = [copy for copy in copies if copy.in_place is None]
        self.assigned = [copy for copy in copies if copy.others]
        # For each range: an array, an offset and a size. Staging memory is numbered after them.
        self.places: list[tuple[int, int, int]] = []
        staging = itertools.count(arrays)
        for copy in copies:
            array, start = copy.in_place or (next(staging), 0)
            for runs in copy.runs:
                self.places.append((array, start, runs.length * runs.number))
                start += runs.length * runs.number

    def read(self, snapshot: Snapshot, arrays: list[Any], first: int) -> dict[_Copy, Raw]:
        """Gives the copies that are staged. The others are read in place."""
        patches = snapshot.patches()
        memory = {copy: _staging(copy, arrays, patches) for copy in self.staged}
        _gpus.read(snapshot, self.gpu, [*arrays, *memory.values()], self.places, first)
        return memory

    def assign(self, memory: dict[_Copy, Raw], arrays: list[Any]) -> None:
        for copy in self.assigned:
            if copy.in_place:
                array, start = copy.in_place
                whole = (_arrays.bytes_of if self.gpu else _arrays.to_raw)(arrays[array])
                memory[copy] = whole[start : start + copy.spec.size]
            for part in copy.others:
                _arrays.assign(part.of(arrays), _arrays.from_raw(copy.spec, memory[copy]))


class Reading:
    """How to read sets with one index into targets of one form, or else into new arrays."""

    def __init__(self, index: Index, form: Form | None, gpu: Any = None) -> None:
        self._gpu = gpu  # For new tensors.
        self._layout, self._blocks, self._untied = index.layout, index.blocks, {*index.untied}
        self._targets = [*form.arrays] if form else []  # The caller's, and then the new ones.
        self._copies: dict[tuple[Block, Box, str], _Copy] = {}
        self._given: dict[int, int] = {}  # The number of each published array among the targets.
        self._new: dict[int, int] = {}
        self._fixed: list[_Checked] = []
        self._overlapping: list[list[_Checked]] = []
        if form is None:
            self._plan_new(_tree.numbers_in(index.layout.outline))
        else:
            self._plan_given(_pairing.pairs(form.layout, index.layout))
            if form.loaded:
                _pairing.check_keys(form.loaded, index.layout)
                self._plan_new(_tree.numbers_under(index.layout, form.loaded) - {*self._given})
        places = sorted(self._copies, key=lambda each: (each[0].start, each[0].stream))
        copies = [self._copies.pop(place) for place in places]
        checked = [copy for copy in copies if copy.is_checked]
        batches = [checked, *_in_batches(copy for copy in copies if not copy.is_checked)]
        self._batches = [_Batch(batch, len(self._targets)) for batch in batches]
        self.ranges = [runs for batch in batches for copy in batch for runs in copy.runs]

    @classmethod
    def of(cls, index: Index, form: Form | None) -> "Reading":
        """The last one for that form, if the set is laid out as it was then."""
        last = _last_readings.get(form or cls)
        if last is None or last._blocks is not index.blocks or last._untied != {*index.untied}:
            last = _last_readings[form or cls] = cls(index, form)
        return last

    def _plan_new(self, numbers: Iterable[int]) -> None:
        tied: dict[Hashable, int] = {}
        for number in numbers:
            spec, blocks = self._layout.specs[number], self._blocks[number]
            memory = tuple(blocks) if blocks and number not in self._untied else number
            own = self._new[number] = tied.setdefault(memory, len(self._targets))
            if own == len(self._targets):
                plain = spec._replace(kind="numpy", dtype=f"'|V{_shards.item_size(spec) or 1}'")
                gpu = self._gpu if spec.kind == "torch" else None
                self._targets.append(Target(spec if gpu else plain, Box.whole(spec.shape), gpu=gpu))
                for copy, part in self._cut(self._targets[own].spec, blocks, own):
                    copy.add(part, self._targets[own])

    def _plan_given(self, pairs: list[Pair]) -> None:
        # Names that are tied on both sides are filled once.
        distinct: dict[Hashable, tuple[Pair, Footprint]] = {}
        for pair in pairs:
            target, spec = self._targets[pair.own], self._layout.specs[pair.published]
            self._given[pair.published] = pair.own
            if pair.is_fixed:
                if target.spec != spec:
                    raise _pairing.unfillable(pair.path, f"was published as {name(spec)}")
                self._fixed += self._to_check(pair)
                continue
            _targets.check_match(target.spec, spec, pair.path)
            if target.footprint:
                distinct[target.identity, tuple(self._blocks[pair.published])] = (
                    pair,
                    target.footprint,
                )
        filled = [pair for pair, _ in distinct.values()]
        for group in _overlaps.groups([footprint for _, footprint in distinct.values()]):
            self._overlapping.append([part for i in group for part in self._to_check(filled[i])])
        for pair in filled:
            for copy, part in self._parts(pair):
                copy.add(part, self._targets[pair.own])

    def _to_check(self, pair: Pair) -> list[_Checked]:
        parts = [_Checked(pair.path, *each) for each in self._parts(pair)]
        for part in parts:
            part.copy.is_checked = True
        return parts

    def _parts(self, pair: Pair) -> Iterator[tuple[_Copy, _Part]]:
        return self._cut(self._layout.specs[pair.published], self._blocks[pair.published], pair.own)

    def _cut(self, spec: Spec, blocks: list[Block], own: int) -> Iterator[tuple[_Copy, _Part]]:
        """Each copy that has some of a target, and that part of it."""
        item_size, target = _shards.item_size(spec), self._targets[own]
        for block in blocks:
            for box in _pieces(block.box.overlap(target.box), spec, target):
                if (place := (block, box, spec.dtype)) not in self._copies:
                    part = spec._replace(shape=[*box.shape], size=box.elements * item_size)
                    self._copies[place] = _Copy(part, [*runs_of(box, block, item_size)])
                yield self._copies[place], _Part(own, box.within(target.box))

    def read(self, snapshot: Snapshot, targets: Targets | None, first: int = 0) -> Any:
        """Fills the arrays and gives the state, or raises `LeaseInvalid` or `InvalidArgument`."""
        return self.prepare(snapshot, targets, first)()

    def prepare(
        self, snapshot: Snapshot, targets: Targets | None, first: int = 0
    ) -> Callable[[], Any]:
        """Does all of `read` that may refuse the targets, writes nothing, and gives the rest."""
        arrays = [*targets.data] if targets else []
        for new in self._targets[len(arrays) :]:
            arrays.append(_arrays.from_raw(new.spec, _gpus.allocate(new.spec.size, new.gpu)))
        checked, *rest = self._batches
        memory = checked.read(snapshot, arrays, first)
        self._check(memory, arrays)

        def fill() -> Any:
            if targets:
                targets.note_change()
            checked.assign(memory, arrays)
            memory.clear()
            at = first + len(checked.places)
            for batch in rest:
                batch.assign(batch.read(snapshot, arrays, at), arrays)
                at += len(batch.places)
            return self._state(targets, arrays)

        return fill

    def unread_state(self, targets: Targets) -> Any:
        """The state as `read` would give it, with the targets as they are and no new arrays."""
        return self._layout.build(self._given_values(targets))

    def _given_values(self, targets: Targets | None) -> list[Any]:
        values: list[Any] = [None] * len(self._layout.specs)
        if targets:
            for number, own in self._given.items():
                given = targets.given[own]
                values[number] = targets.data[own] if isinstance(given, Shard) else given
        return values

    def _state(self, targets: Targets | None, arrays: list[Any]) -> Any:
        values = self._given_values(targets)
        for number, own in self._new.items():
            if values[number] is None:
                spec, new = self._layout.specs[number], arrays[own]
                values[number] = (
                    new if is_tensor(new) else _arrays.from_raw(spec, _arrays.to_raw(new))
                )
        return self._layout.build(values)

    def _check(self, memory: dict[_Copy, Raw], arrays: list[Any]) -> None:
        for path, copy, part in self._fixed:
            if not np.array_equal(_arrays.to_raw(part.of(arrays)), memory[copy]):
                raise _pairing.unfillable(path, "was published with another value")
        for parts in self._overlapping:
            values = [(p.of(arrays), _arrays.from_raw(c.spec, memory[c])) for _, c, p in parts]
            writes = [(Footprint.of(to), _targets.bytes_once_assigned(to, v)) for to, v in values]
            if (spoiled := _overlaps.first_spoiled(writes)) is not None:
                sharing = {
                    part.path: [*part.path]
                    for part, (place, _) in zip(parts, writes, strict=True)
                    if writes[spoiled][0].overlaps(place)
                }
                raise InvalidArgument(
                    f"{' and '.join(map(str, sharing.values()))} share memory, but were "
                    "published with different values"
                )


_last_readings: weakref.WeakKeyDictionary[object, Reading] = weakref.WeakKeyDictionary()  # By form.


def _pieces(box: Box, spec: Spec, target: Target) -> Iterable[Box]:
    if box.elements == 0:
        return []
    most = max(PIECE_BYTES // _shards.item_size(spec), 1)
    is_direct = box.elements > most and spec.dtype == target.spec.dtype and not target.gpu
    if is_direct and _offset_in(target, box.within(target.box)) is not None:
        return [box]
    return box.pieces(most)


def _in_batches(copies: Iterable[_Copy]) -> Iterator[list[_Copy]]:
    batch: list[_Copy] = []
    staged = 0
    for copy in copies:
        if batch and (staged >= BATCH_BYTES or copy.gpu != batch[0].gpu):
            yield batch
            batch, staged = [], 0
        batch.append(copy)
        staged += copy.spec.size if copy.in_place is None else 0
    yield batch


def _staging(copy: _Copy, arrays: list[Any], patches: bool) -> Raw:
    """Where deltas are to be applied, it starts with the caller's values."""
    raw: Raw = _gpus.allocate(copy.spec.size, copy.gpu)
    if patches and copy.exact:
        _arrays.assign(_arrays.from_raw(copy.spec, raw), copy.exact.of(arrays))
    return raw
