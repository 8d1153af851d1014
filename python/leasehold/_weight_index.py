"""Says where each block of each array of a set is stored.

Each rank's blocks lie end to end in a stream of its own, in C order and with no gaps. A block that
several ranks or several names have is stored once.
"""

import functools
import itertools
import json
import zlib
from collections.abc import Sequence
from typing import Any, NamedTuple

from leasehold import _arrays, _pairing, _shards, _tree
from leasehold._errors import InvalidArgument
from leasehold._shards import Box, Local
from leasehold._tree import Layout, Path

# What PyTorch's norm layers count on each rank by itself. As in DDP, the first rank's is taken.
_STATISTICS = ("running_mean", "running_var", "num_batches_tracked")


class Block(NamedTuple):
    stream: int
    start: int
    box: Box


class Index(NamedTuple):
    layout: Layout
    blocks: list[list[Block]]  # For each array.
    step: int | None = None
    metadata: Any = None  # An outline.
    untied: Sequence[int] = ()  # Arrays that have another's blocks, but not its memory.

    def compress(self) -> bytes:
        return zlib.compress(json.dumps([self.layout, self.blocks]).encode(), 1)

    def encode(self, compressed: bytes = b"") -> bytes:
        """What changes with each step is on a line of its own, so the rest is decoded once."""
        own = {"step": self.step, "metadata": self.metadata}
        own |= {"untied": self.untied} if self.untied else {}
        return json.dumps(own).encode() + b"\n" + (compressed or self.compress())

    @classmethod
    def decode(cls, stored: bytes, sizes: list[int]) -> "Index":
        if not stored and len(sizes) == 1:  # As from the command line.
            spec = _arrays.describe(_arrays.allocate(0))._replace(shape=sizes, size=sizes[0])
            return cls._of_whole_streams(Layout({"array": 0}, [spec]))
        try:
            if stored.startswith(b"["):  # Of release 0.1.
                return cls._of_whole_streams(Layout.from_json(json.loads(stored)))
            if not stored.startswith(b"{"):  # Of releases 0.2 and 0.3.
                return _expand(stored)
            own, _, rest = stored.partition(b"\n")
            return _expand(rest)._replace(**json.loads(own))
        except (zlib.error, ValueError, TypeError):
            raise InvalidArgument("these weights have an index that is not Python's") from None

    @classmethod
    def _of_whole_streams(cls, layout: Layout) -> "Index":
        specs = enumerate(layout.specs)
        return cls(layout, [[Block(i, 0, Box.whole(spec.shape))] for i, spec in specs])


@functools.lru_cache(maxsize=4)
def _expand(compressed: bytes) -> Index:
    layout, arrays, *rest = json.loads(zlib.decompress(compressed))
    blocks = [[Block(stream, at, _box(box)) for stream, at, box in each] for each in arrays]
    return Index(Layout.from_json(layout), blocks, *rest)


def _box(parsed: Any) -> Box:
    return Box(*map(tuple, parsed))


def is_statistic(path: Path, part: Local) -> bool:
    return part.given is part.data and bool(path) and str(path[-1]).split(".")[-1] in _STATISTICS


class Held(NamedTuple):
    """One rank's block of one array."""

    box: Box
    first_tied: int  # The first of the rank's arrays with this memory.
    may_differ: bool  # From other ranks' copies.


class Offer(NamedTuple):
    """What one rank has to publish. It survives a trip through JSON."""

    host: str
    layout: Layout
    held: list[Held]

    @classmethod
    def of(cls, host: str, layout: Layout, parts: dict[Path, Local]) -> "Offer":
        beside_dtensors = bool(_shards.meshes(parts))
        first: dict[Any, int] = {}
        held = []
        for i, (path, part) in enumerate(parts.items()):
            may_differ = beside_dtensors and is_statistic(path, part)
            stored = part._replace(spec=layout.specs[i])  # A cast may apply to only one of a tie.
            held.append(Held(part.box, first.setdefault(stored.identity, i), may_differ))
        return cls(host, layout, held)

    @classmethod
    def from_json(cls, parsed: Any) -> "Offer":
        host, layout, held = parsed
        return cls(host, Layout.from_json(layout), [Held(_box(box), *rest) for box, *rest in held])


class Orders(NamedTuple):
    """The numbers of some of one rank's arrays."""

    to_write: list[int]  # In order.
    to_compare: list[int]


class Written(NamedTuple):
    receipt: str
    checksums: list[int]  # Of the arrays to compare.
    contents: Any = None  # Of an iterator: the offer, and where each array starts.


class Placement(NamedTuple):
    stored: Index
    orders: list[Orders]  # For each rank.
    sizes: list[int]
    replicas: list[tuple[Path, list[tuple[int, int]]]]  # The ranks and arrays that have one block.

    def compare_replicas(self, written: Sequence[Written]) -> None:
        checksums = [
            dict(zip(orders.to_compare, each.checksums, strict=True))
            for orders, each in zip(self.orders, written, strict=True)
        ]
        for path, ((first, array), *others) in self.replicas:
            for rank, own in others:
                if checksums[rank][own] != checksums[first][array]:
                    raise InvalidArgument(
                        f"{[*path]} differs between ranks {first} and {rank}; give each one's part "
                        "as a Shard, or under a name of its own, or leave it out on all but one"
                    )


def place(
    offers: Sequence[Offer],
    step: int | None,
    metadata: Any,
    stored: dict[tuple[int, int], Block] | None = None,
) -> Placement:
    """Raises InvalidArgument, naming the array, unless the ranks have all of each between them."""
    _pairing.check_positions([offer.layout for offer in offers])
    layout = _tree.merge([offer.layout for offer in offers])
    numbers = [{path: i for i, path in enumerate(_tree.paths(offer.layout))} for offer in offers]
    streams: list[list[int]] = [[] for _ in offers]
    sizes = [0] * len(offers)
    placed = dict(stored or {})  # By rank and array.
    blocks: list[list[Block]] = []
    replicas = []
    compared: list[set[int]] = [set() for _ in offers]
    for path, spec in zip(_tree.paths(layout), layout.specs, strict=True):
        owners = {rank: own[path] for rank, own in enumerate(numbers) if path in own}
        blocks.append([])
        for box, ranks in _holders(path, spec, offers, owners).items():
            copies = [(rank, offers[rank].held[owners[rank]].first_tied) for rank in ranks]
            if all(offers[rank].held[owners[rank]].may_differ for rank in ranks):
                del copies[1:]
            if len(copies) > 1:
                replicas.append((path, copies))
                for rank, array in copies:
                    compared[rank].add(array)
            chosen = min(copies, key=lambda c: (c not in placed, sizes[c[0]]))
            if chosen not in placed:
                rank, array = chosen
                placed[chosen] = Block(rank, sizes[rank], box)
                streams[rank].append(array)
                sizes[rank] += box.elements * _shards.item_size(spec)
            blocks[-1].append(placed[chosen])
    orders = [Orders(own, sorted(each)) for own, each in zip(streams, compared, strict=True)]
    return Placement(Index(layout, blocks, step, metadata), orders, sizes, replicas)


def _holders(
    path: Path, spec: _arrays.Spec, offers: Sequence[Offer], owners: dict[int, int]
) -> dict[Box, list[int]]:
    """The ranks that have each block of an array."""
    holders: dict[Box, list[int]] = {}
    for rank, array in owners.items():
        if (own := offers[rank].layout.specs[array]) != spec:
            raise InvalidArgument(f"{[*path]} is {name(spec)}, but on rank {rank} {name(own)}")
        held = offers[rank].held[array]
        if held.box.elements > 0:
            holders.setdefault(held.box, []).append(rank)
    if fault := _fault_in_tiling(tuple(spec.shape), tuple(holders)):
        raise InvalidArgument(f"the shards of {[*path]} {fault}")
    return holders


@functools.lru_cache(maxsize=256)
def _fault_in_tiling(shape: tuple[int, ...], boxes: tuple[Box, ...]) -> str | None:
    for one, other in itertools.combinations(boxes, 2):
        if one.overlap(other).elements > 0:
            return f"overlap: {[*one.shape]} at {[*one.offset]}, and another at {[*other.offset]}"
    if (covered := sum(box.elements for box in boxes)) != (total := Box.whole(shape).elements):
        return f"cover {covered} of its {total} elements; are rank and world_size right?"
    return None


def name(spec: _arrays.Spec) -> str:
    return f"{spec.kind} {spec.dtype} {spec.shape}"
