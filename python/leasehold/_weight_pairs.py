"""Publishes an iterator of (name, value) as a dict. Each value is written before the next is made.

So a rank writes first, and says afterwards what it had. It keeps no value, and trusts no address:
the iterator may fill one buffer again and again. Equal values at one address are stored once, but
are tied only if they are tensors of one storage, which has not been written in between.
"""

import bisect
import sys
import weakref
from collections.abc import Hashable, Iterator, Sequence
from typing import Any

import numpy as np

from leasehold import _arrays, _shards, _tree, _weight_writer
from leasehold._errors import InvalidArgument
from leasehold._native import Draft, Writer, this_host
from leasehold._shards import Local
from leasehold._tree import Layout, Path
from leasehold._weight_index import Block, Held, Index, Offer, Orders, Written, is_statistic, place

TO_COME = Layout({"pairs": None}, [])  # What a rank offers before it has written.


def peek_meshes(pairs: Iterator[Any]) -> tuple[list[Any], Iterator[Any]]:
    """The meshes of the first pair, and all the pairs."""
    first = [pair for _, pair in zip([0], pairs, strict=False)]

    def all_pairs() -> Iterator[Any]:
        if first:
            yield first.pop()
            yield from pairs

    return _shards.meshes_of_refused(first), all_pairs()


def are_to_come(offers: Sequence[Offer]) -> bool:
    kinds = {offer.layout == TO_COME for offer in offers}
    if len(kinds) > 1:
        raise InvalidArgument("if one rank publishes an iterator, all must")
    return kinds.pop()


def _writes_to(part: Local) -> int | None:
    """By PyTorch's version counters, if it has any. Those miss collective calls, so all count."""
    tensors = [*filter(_arrays.is_tensor, (part.given, part.data))]
    if not tensors or any(each.is_inference() for each in tensors):
        return None
    c10d = sys.modules.get("torch.distributed.distributed_c10d")
    calls = sum(map(_collective_calls, c10d._world.pg_map if c10d else ()))
    return calls + sum(int(each._version) for each in tensors)


def _collective_calls(group: Any) -> int:
    try:
        return int(group._get_sequence_number_for_group())
    except RuntimeError:  # Only some backends count them.
        return 0


class _View:
    """Where a tensor lay in its storage, and the dtype that it was stored in."""

    def __init__(self, tensor: Any, stored: Any, memory: Hashable) -> None:
        self.memory = memory
        self._place = tensor.storage_offset(), tensor.shape, tensor.stride()
        self.storage_bytes = tensor.untyped_storage().nbytes()
        self._dtypes = tensor.dtype, stored.dtype
        self.start: int = tensor.storage_offset() * tensor.itemsize
        self.end: int = self.start + tensor.nbytes

    def of(self, other: Any) -> _weight_writer.Cast:
        """What it has now, given another tensor of that storage."""
        now = other.new_empty(0, dtype=self._dtypes[0]).set_(other.untyped_storage(), *self._place)
        return _weight_writer.Cast(now, self._dtypes[1])


class PairWriter:
    def __init__(self, writer: Writer, dtype: Any, world_size: int) -> None:
        self._writer = writer
        self._batch = _weight_writer.Batch(writer)
        self._dtype = dtype
        self._world_size = world_size
        self._layouts: dict[Any, Layout] = {}
        self._has_dtensors = False
        self._size = 0
        # The first array that had each memory, or None once that has been seen with other values.
        self._first_in: dict[Hashable, int | None] = {}
        self._storages: dict[int, tuple[weakref.ref[Any], int]] = {}  # With their writes so far.
        self._repeats: list[tuple[int, Hashable, bool]] = []  # Array, memory, and if it seems tied.
        self._views = weakref.WeakKeyDictionary[Any, list[_View]]()  # In order, with no overlap.
        # For each array:
        self._held: list[Held] = []
        self._starts: list[int | None] = []
        self._checksums: list[int] = []

    def write(self, pairs: Iterator[Any]) -> Written:
        for _ in map(self._add_pair, pairs):  # No variable keeps one while the next is made.
            pass
        self._batch.flush()
        held = [h._replace(may_differ=h.may_differ and self._has_dtensors) for h in self._held]
        offer = Offer(this_host(), _tree.join_dicts(self._layouts.values()), held)
        untied = [n for n, at, tied in self._repeats if not tied or self._first_in[at] is None]
        return Written(self._writer.receipt(), self._checksums, [offer, self._starts, untied])

    def _add_pair(self, pair: Any) -> None:
        if not (isinstance(pair, tuple | list) and len(pair) == 2):
            raise TypeError(f"an iterator must give (name, value), not a {type(pair).__name__}")
        name, value = pair
        if name in self._layouts:
            raise InvalidArgument(f"the iterator gave {name!r} twice")
        layout, parts = _shards.split({name: value})
        self._layouts[name], arrays = _weight_writer.cast(layout, parts, self._dtype)
        for (path, part), spec, array in zip(
            parts.items(), self._layouts[name].specs, arrays, strict=True
        ):
            self._add_array(path, part._replace(spec=spec), array)

    def _add_array(self, path: Path, part: Local, array: Any) -> None:
        number = len(self._held)
        is_own = part.box.elements > 0 and not self._is_anothers(part.given)
        first = self._first_tied(part, array, number) if is_own else number
        self._has_dtensors |= _shards.is_dtensor(part.given)
        self._held.append(Held(part.box, first, is_statistic(path, part)))
        self._starts.append(self._size if is_own and first == number else None)
        if self._world_size > 1:  # Any array may turn out to be on another rank too.
            self._checksums.append(_weight_writer.checksum(array))
        if self._starts[-1] is not None:
            self._batch.consume(array)
            self._size += part.box.elements * _shards.item_size(part.spec)

    def _is_anothers(self, given: Any) -> bool:
        """Of the ranks that have the same block of a DTensor, the first writes it."""
        if not _shards.is_dtensor(given) or given.device_mesh.size() > self._world_size:
            return False
        places = zip(given.placements, given.device_mesh.get_coordinate(), strict=True)
        return any(placement.is_replicate() and at > 0 for placement, at in places)

    def _first_tied(self, part: Local, array: Any, number: int) -> int:
        identity = part.identity
        first = self._first_in.setdefault(identity, number)
        if first == number:
            if (writes := _writes_to(part)) is not None:
                self._note_reuse(part.data, array, identity)
                self._storages[number] = weakref.ref(part.data.untyped_storage()), writes
        elif first is not None and self._is_stored_as(first, array):
            self._repeats.append((number, identity, self._is_untouched(first, part)))
            return first
        else:
            self._first_in[identity] = None
        return number

    def _note_reuse(self, tensor: Any, stored: Any, memory: Hashable) -> None:
        """A write through `.data` is not counted either, but shows in the views it overlaps."""
        storage = tensor.untyped_storage()
        views = self._views.setdefault(storage, [])
        view = _View(tensor, stored, memory)
        begin = bisect.bisect_right(views, view.start, key=lambda each: each.end)
        end = bisect.bisect_left(views, view.end, key=lambda each: each.start)
        for earlier in views[begin:end]:
            if (first := self._first_in[earlier.memory]) is not None and (
                earlier.storage_bytes != storage.nbytes()
                or not self._is_stored_as(first, earlier.of(tensor))
            ):
                self._first_in[earlier.memory] = None
        intact = [each for each in views[begin:end] if self._first_in[each.memory] is not None]
        views[begin:end] = intact or [view]

    def _is_untouched(self, earlier: int, part: Local) -> bool:
        if earlier not in self._storages:
            return False
        storage, writes = self._storages[earlier]
        return storage() is part.data.untyped_storage() and writes == _writes_to(part)

    def _is_stored_as(self, earlier: int, array: Any) -> bool:
        self._batch.flush()
        offset = self._starts[earlier] or 0
        for raw in _weight_writer.raw_pieces(array):
            for at in range(0, len(raw), _weight_writer.PIECE_BYTES):
                own = raw[at : at + _weight_writer.PIECE_BYTES]
                self._writer.read(offset, stored := _arrays.allocate(len(own)))
                if not np.array_equal(own, stored):
                    return False
                offset += len(own)
        return True


class LatePlan:
    """Has each rank write all that it has, and makes the index from that."""

    def __init__(self, offers: list[Offer], step: int | None, metadata: Any) -> None:
        self._step = step
        self._metadata = metadata
        self.index = b""
        self.orders, self.sizes = [Orders([], [])] * len(offers), [None] * len(offers)

    def commit(self, draft: Draft, written: list[Written]) -> int:
        index = _index_of(written, self._step, self._metadata)
        return draft.commit([each.receipt for each in written], index.encode())


def _index_of(written: Sequence[Written], step: int | None, metadata: Any) -> Index:
    """Raises as `place` does, or if two ranks have different values for one block."""
    offers = [Offer.from_json(each.contents[0]) for each in written]
    for rank, offer in enumerate(offers):
        if not offer.layout.outline["dict"]:
            raise InvalidArgument(f"rank {rank}'s iterator gave nothing; was it used already?")
    stored = {
        (rank, array): Block(rank, start, offers[rank].held[array].box)
        for rank, each in enumerate(written)
        for array, start in enumerate(each.contents[1])
        if start is not None
    }
    placement = place(offers, step, metadata, stored)
    if any(orders.to_write for orders in placement.orders):
        raise InvalidArgument("every rank of a DTensor's mesh must give it")
    placement.compare_replicas(
        [
            each._replace(checksums=[each.checksums[i] for i in orders.to_compare])
            for each, orders in zip(written, placement.orders, strict=True)
        ]
    )
    untied: set[Path] = set()
    for offer, each in zip(offers, written, strict=True):
        untied.update(map(_tree.paths(offer.layout).__getitem__, each.contents[2]))
    paths = enumerate(_tree.paths(placement.stored.layout))
    return placement.stored._replace(untied=[number for number, path in paths if path in untied])
