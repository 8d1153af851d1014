"""Works out which stored bytes a fetch needs and where each goes, and then reads them."""

import math
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays, _shards, _targets, _tree
from leasehold._arrays import Raw, Spec, is_tensor
from leasehold._errors import InvalidArgument
from leasehold._native import Snapshot
from leasehold._shards import Box, Local
from leasehold._weight_index import Block, Index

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

    def buffers(self, raw: Raw) -> Iterator[Raw]:
        """The part of `raw` that each of the runs fills."""
        start = 0
        for runs in self.runs:
            yield raw[start : (start := start + runs.length * runs.number)]


class Reading:
    """The reading of one set, into `targets` or else into new arrays."""

    def __init__(self, index: Index, targets: dict[_tree.Path, Local] | None) -> None:
        self.index = index
        self._targets = targets
        self._copies: dict[tuple[Block, Box], _Copy] = {}
        self._filled: dict[int, Any] = {}
        self._new: dict[int, Raw] = {}
        self._plan_new(range(len(index.blocks)) if targets is None else self._plan_filled(targets))
        places = sorted(self._copies, key=lambda each: (each[0].start, each[0].stream))
        self._order = [self._copies[place] for place in places]
        self.ranges = [runs for copy in self._order for runs in copy.runs]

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
        numbers = _tree.numbers(layout)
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
                runs = runs_of(box, block, item_size)
                part = spec._replace(shape=[*box.shape], size=box.elements * item_size)
                self._copies[block, box] = _Copy(part, [*runs])
            data = target.data.detach() if is_tensor(target.data) else target.data
            self._copies[block, box].add(box.within(target.box).of(data), target.spec)

    def read(self, snapshot: Snapshot) -> Any:
        """Fills the arrays and gives the state, or raises `LeaseInvalid`."""
        _targets.note_change((self._targets or {}).values())
        first = 0
        for batch in self._batches():
            memory = {
                copy: _arrays.allocate(copy.spec.size) if copy.in_place is None else copy.in_place
                for copy in batch
            }
            buffers = [buffer for copy in batch for buffer in copy.buffers(memory[copy])]
            snapshot.read(buffers, first)
            first += len(buffers)
            for copy in batch:
                for target in copy.others:
                    _arrays.assign(target, _arrays.from_raw(copy.spec, memory[copy]))
            del memory, buffers
        layout = self.index.layout
        new = {i: _arrays.from_raw(layout.specs[i], raw) for i, raw in self._new.items()}
        return layout.build([self._filled.get(i, new.get(i)) for i in range(len(layout.specs))])

    def _batches(self) -> Iterator[list[_Copy]]:
        batch: list[_Copy] = []
        staged = 0
        for copy in self._order:
            batch.append(copy)
            staged += copy.spec.size if copy.in_place is None else 0
            if staged >= BATCH_BYTES:
                yield batch
                batch, staged = [], 0
        yield batch
