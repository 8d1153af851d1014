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

from leasehold import _arrays, _shards, _tree
from leasehold._errors import InvalidArgument
from leasehold._shards import Box, Local
from leasehold._tree import Layout, Path

_SAMPLED = 256  # Elements.


class Block(NamedTuple):
    stream: int
    start: int
    box: Box


class Index(NamedTuple):
    layout: Layout
    blocks: list[list[Block]]  # For each array.
    step: int | None = None
    metadata: Any = None  # An outline.

    def encode(self) -> bytes:
        return zlib.compress(json.dumps(self).encode(), 1)

    @classmethod
    def decode(cls, stored: bytes, sizes: list[int]) -> "Index":
        if not stored and len(sizes) == 1:  # As from the command line.
            spec = _arrays.describe(_arrays.allocate(0))._replace(shape=sizes, size=sizes[0])
            return cls._of_whole_streams(Layout({"array": 0}, [spec]))
        try:
            if stored.startswith(b"["):  # Of release 0.1.
                return cls._of_whole_streams(Layout.from_json(json.loads(stored)))
            layout, arrays, *rest = json.loads(zlib.decompress(stored))
            blocks = [[Block(stream, at, _box(box)) for stream, at, box in each] for each in arrays]
            return cls(Layout.from_json(layout), blocks, *rest)
        except (zlib.error, ValueError, TypeError):
            raise InvalidArgument("these weights have an index that is not Python's") from None

    @classmethod
    def _of_whole_streams(cls, layout: Layout) -> "Index":
        specs = enumerate(layout.specs)
        return cls(layout, [[Block(i, 0, Box.whole(spec.shape))] for i, spec in specs])


def _box(parsed: Any) -> Box:
    return Box(*map(tuple, parsed))


class Held(NamedTuple):
    """One rank's block of one array."""

    box: Box
    first_tied: int  # The first of the rank's arrays with this memory.
    # Of an array that is not known to be a shard. Ranks that have the same name must agree on it.
    sample: int | None


class Offer(NamedTuple):
    """What one rank has to publish. It survives a trip through JSON."""

    host: str
    layout: Layout
    held: list[Held]

    @classmethod
    def of(cls, host: str, layout: Layout, parts: Sequence[Local], *, sampled: bool) -> "Offer":
        first: dict[Any, int] = {}
        held = []
        for i, part in enumerate(parts):
            sample = _sample(part) if sampled and part.given is part.data else None
            held.append(Held(part.box, first.setdefault(part.identity, i), sample))
        return cls(host, layout, held)

    @classmethod
    def from_json(cls, parsed: Any) -> "Offer":
        host, layout, held = parsed
        return cls(host, Layout.from_json(layout), [Held(_box(box), *rest) for box, *rest in held])


def _sample(part: Local) -> int:
    data = part.data
    if part.spec.kind in ("numpy", "torch"):
        flat = data.reshape(-1)
        data = flat[:: max(len(flat) // _SAMPLED, 1)]
    return zlib.crc32(_arrays.to_raw(data).data)


class Placement(NamedTuple):
    stored: Index
    streams: list[list[int]]  # For each rank, the numbers of the arrays that it writes, in order.
    sizes: list[int]


def place(offers: Sequence[Offer], step: int | None, metadata: Any) -> Placement:
    """Raises InvalidArgument, naming the array, unless the ranks have all of each between them."""
    layout = _tree.merge([offer.layout for offer in offers])
    numbers = [{path: i for i, path in enumerate(_tree.paths(offer.layout))} for offer in offers]
    streams: list[list[int]] = [[] for _ in offers]
    sizes = [0] * len(offers)
    placed: dict[tuple[int, int], Block] = {}
    blocks: list[list[Block]] = []
    for path, spec in zip(_tree.paths(layout), layout.specs, strict=True):
        owners = {rank: own[path] for rank, own in enumerate(numbers) if path in own}
        blocks.append([])
        for box, ranks in _holders(path, spec, offers, owners).items():
            copies = [(rank, offers[rank].held[owners[rank]].first_tied) for rank in ranks]
            # A whole array comes from the first rank, since a buffer may differ between them.
            whole = box.elements * _shards.item_size(spec) == spec.size < 1 << 20
            chosen = min(copies, key=lambda c: (c not in placed, 0 if whole else sizes[c[0]]))
            if chosen not in placed:
                rank, array = chosen
                placed[chosen] = Block(rank, sizes[rank], box)
                streams[rank].append(array)
                sizes[rank] += box.elements * _shards.item_size(spec)
            blocks[-1].append(placed[chosen])
    return Placement(Index(layout, blocks, step, metadata), streams, sizes)


def _holders(
    path: Path, spec: _arrays.Spec, offers: Sequence[Offer], owners: dict[int, int]
) -> dict[Box, list[int]]:
    """The ranks that have each block of an array."""
    holders: dict[Box, list[int]] = {}
    samples = set()
    for rank, array in owners.items():
        if (own := offers[rank].layout.specs[array]) != spec:
            raise InvalidArgument(f"{[*path]} is {name(spec)}, but on rank {rank} {name(own)}")
        held = offers[rank].held[array]
        samples.add(held.sample)
        if held.box.elements > 0:
            holders.setdefault(held.box, []).append(rank)
    if len(samples - {None}) > 1:
        raise InvalidArgument(f"{[*path]} differs between ranks; give each one's part as a Shard")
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
