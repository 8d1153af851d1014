"""Publishes sets of model weights, so that a fetch that returns gives one version, whole.

The ranks of a trainer each publish their own shards, and those of a sampler each fetch their own,
however differently the two are sharded.
"""

import json
import operator
import sys
import time
from collections.abc import Callable, ItemsView, Iterator
from typing import Any, NamedTuple

from leasehold import _imports, _shards, _signatures, _targets, _tree, _weight_deltas, _weight_pairs
from leasehold._errors import Error, InvalidArgument
from leasehold._groups import all_gather_over
from leasehold._native import Client, Draft, Writer, remove_weights, this_host
from leasehold._own_steps import own_steps
from leasehold._shards import Shard
from leasehold._targets import Into
from leasehold._weight_fetch import AllGather, Fetch, errors_shared
from leasehold._weight_index import Offer, Orders, Placement, Written, place
from leasehold._weight_ranks import Follower, Leader, Seat
from leasehold._weight_runs import identify
from leasehold._weight_stream import Stream
from leasehold._weight_writer import Cast, cast, check_dtype, checksum, write_stream

__all__ = ["Shard", "Stream", "Weights", "fetch", "publish", "remove", "stream"]

_MOST_METADATA = 64 << 10
_SHARD_BYTES = 0  # Follows the size of the set.


class _Pair(NamedTuple):
    version: int
    state: Any


class Weights(_Pair):
    """One published set. Until the cluster is rebuilt, a later set has a higher version."""

    step: int | None = None
    metadata: Any = None


def publish(
    client: Client,
    name: str,
    state: Any,
    *,
    step: int | None = None,
    metadata: Any = None,
    dtype: Any = None,
    ttl: float | None = None,
    wait: float = 0.0,
    rank: int | None = None,
    world_size: int | None = None,
    run: str | None = None,
    timeout: float = 120.0,
    deltas: int = 0,
) -> int:
    """Makes `state` the weights called `name`, frees older sets, and gives the new version.

    `state` is a state dict or any other value that `leasehold.tensors` takes, and may hold DTensors
    and `Shard`s. It may be an iterator of (name, tensor). `dtype` casts the floating-point tensors.
    The cluster needs room for two sets, and each put waits `wait` seconds for it.

    Each of `world_size` ranks calls this with the same `step`, and waits up to `timeout` seconds
    for the others to. With DTensors, the ranks are by default those of their meshes. Unless rank 0
    hosts their process group's store, they all give one `run`, which is new each time they start.

    With `deltas`, it keeps a copy of what it wrote, and next time stores only what has changed. A
    sampler that is up to that many steps behind reads only that.
    """
    _refuse_true(
        step=step,
        ttl=ttl,
        wait=wait,
        rank=rank,
        world_size=world_size,
        timeout=timeout,
        deltas=deltas,
    )
    step = None if step is None else operator.index(step)
    if not timeout > 0:
        raise InvalidArgument("timeout must be more than 0 seconds")
    try:
        if not (ttl is None or ttl > 0):
            raise InvalidArgument("ttl must be more than 0 seconds")
        _weight_deltas.check(deltas)
        dtype = check_dtype(dtype)
        state = dict(state) if isinstance(state, ItemsView) else state
        is_iterator = isinstance(state, Iterator)
        offer, arrays, meshes = _offer(state, dtype)
        outline = _outline_of(metadata)
    except (InvalidArgument, TypeError) as refusal:
        with own_steps(Error):
            meshes = _shards.meshes_of_refused(state)
            seat = _seat(name, run, step, rank, world_size, timeout, wait, meshes)
            _tell_other_ranks(client, seat, str(refusal))
        raise
    if is_iterator and rank is None:
        meshes, state = _weight_pairs.peek_meshes(state)
    seat = _seat(name, run, step, rank, world_size, timeout, wait, meshes)

    def write(writer: Writer, orders: Orders) -> Written:
        if is_iterator:
            return _weight_pairs.PairWriter(writer, dtype, seat.world_size).write(state)
        write_stream(writer, (arrays[i] for i in orders.to_write))
        return Written(writer.receipt(), [checksum(arrays[i]) for i in orders.to_compare])

    baseline = _weight_deltas.baseline(client, seat.name, seat.rank, deltas)
    if seat.rank > 0:
        with Follower(client, seat).session() as follower:
            writer, own = follower.join(offer, baseline)
            version = follower.await_version(write(writer, own))
        _weight_deltas.finish(writer)
        return version
    with Leader(client, seat).session() as leader:
        offers = leader.gather_offers(offer)
        plan = (_weight_pairs.LatePlan if _weight_pairs.are_to_come(offers) else _Plan)(
            offers, step, outline
        )
        streams = [(size, each.host) for size, each in zip(plan.sizes, offers, strict=True)]
        with Draft.begin(
            client, name, streams, plan.index, ttl, wait, _SHARD_BYTES, deltas, baseline
        ) as draft:
            leader.send_orders(draft.ticket(), plan.orders)
            writer = Writer.open(client, name, draft.ticket(), 0, wait, baseline)
            written = [write(writer, plan.orders[0]), *leader.await_written()]
            version = plan.commit(draft, written)
            leader.send_version(version)
    _weight_deltas.finish(writer)
    return version


_offers = _signatures.Recent[tuple[Offer, set[int]]]()
_placements = _signatures.Recent[tuple[Placement, bytes]]()


def _offer(state: Any, dtype: Any) -> tuple[Offer, list[Any], list[Any]]:
    """What this rank has, the arrays to write, and their meshes."""
    if isinstance(state, Iterator):
        return Offer.of(this_host(), _weight_pairs.TO_COME, {}), [], []

    def describe() -> tuple[Offer, list[Any], list[Any]]:
        layout, parts = _shards.split(state)
        layout, arrays = cast(layout, parts, dtype)
        return Offer.of(this_host(), layout, parts), arrays, _shards.meshes(parts)

    def without_arrays() -> tuple[Offer, set[int]]:
        offer, arrays, _ = describe()
        return offer, {i for i, each in enumerate(arrays) if isinstance(each, Cast)}

    if (signed := _signatures.sign(state)) is None:
        return describe()
    offer, casts = _offers.get((this_host(), repr(dtype), signed.signature), without_arrays)
    arrays = [Cast(each, dtype) if i in casts else each for i, each in enumerate(signed.data)]
    return offer, arrays, _shards.meshes_among(signed.given)


class _Plan:
    """What each rank is to write of states that are known whole."""

    def __init__(self, offers: list[Offer], step: int | None, metadata: Any) -> None:
        def make() -> tuple[Placement, bytes]:
            placement = place(offers, None, None)
            return placement, placement.stored.compress()

        self._placement, compressed = _placements.get(
            json.dumps(offers), make
        )  # 1 is not 1.0 there.
        self.index = self._placement.stored._replace(step=step, metadata=metadata).encode(
            compressed
        )
        self.orders, self.sizes = self._placement.orders, self._placement.sizes

    def commit(self, draft: Draft, written: list[Written]) -> int:
        self._placement.compare_replicas(written)
        return draft.commit([each.receipt for each in written], b"")


def fetch(
    client: Client,
    name: str,
    *,
    into: Any = None,
    newer_than: int = 0,
    wait: float = 0.0,
    group: Any = None,
    staging: bool = False,
) -> Weights | None:
    """The newest set, or None if that is still version `newer_than` after `wait` seconds.

    With `into`, only the arrays that it has are read, in place, and the others come back as None.
    Its other values must be as published. A PyTorch module is filled so too, and then loads the
    rest of its state. After `Unavailable`, `into` holds no usable weights. Tensors that may be
    copies which a model gave are refused, unless `staging` says that the caller will load them.

    All ranks of `group` call this together, and get the same version. It is a process group of
    PyTorch, or a function that takes a value and gives a list of every rank's. With DTensors, the
    ranks are by default those of their meshes.
    """

    own = Into(into, is_staging=staging)

    def share_refusal(vote: Any) -> list[Any]:
        return _all_gather(group, into, _shards.meshes_of_refused(own.state))(vote)

    is_distributed = _targets.may_be_distributed(into, has_group=group is not None)
    with errors_shared(share_refusal):
        began = time.monotonic()
        targets = own.targets() if is_distributed else None  # It says whom to tell of a refusal.
        newer_than = _check_waiting(newer_than, wait)
        deadline = began + wait
        if wait > 0 or not newer_than:  # A poll looks at `into` only once there is a set to read.
            own.targets()
    meshes = _shards.meshes_among(targets.given) if targets else []
    del targets  # A later look counts who else has each tensor's memory.
    all_gather = _all_gather(group, into if is_distributed else None, meshes)
    found = Fetch(client, name, own, all_gather).run(newer_than, deadline)
    if found is None:
        return None
    version, state, index = found
    own.load(state, index.layout)
    weights = Weights(version, state)
    weights.step, weights.metadata = index.step, _tree.Layout(index.metadata, []).build([])
    return weights


def stream(
    client: Client,
    name: str,
    *,
    newer_than: int = 0,
    wait: float = 0.0,
    device: Any = "cpu",
    only: Callable[[Any], bool] | None = None,
) -> Stream | None:
    """An iterator over the newest set's (name, tensor), or None just when `fetch` gives that.

    Each tensor is new, whole and on `device`. Only the names that `only` accepts are read. All are
    of one version: if the rest of that is lost, the iterator raises `Unavailable`.
    """
    newer_than = _check_waiting(newer_than, wait)
    if device != "cpu":
        device = _imports.load("torch").empty(0, device=device).device
    opened = Stream(client, name, device, only)
    return opened if opened._open(newer_than, wait) else None


def remove(client: Client, name: str) -> None:
    """Removes the weights called `name`. Readers who have begun still finish."""
    _weight_deltas.forget(client, _as_text(name))  # It may be storing a base.
    remove_weights(client, name)


def _as_text(name: str | bytes) -> str:
    return name.decode(errors="surrogateescape") if isinstance(name, bytes) else name


def _check_waiting(newer_than: int, wait: float) -> int:
    _refuse_true(newer_than=newer_than, wait=wait)
    if not wait >= 0:
        raise InvalidArgument(f"wait must be 0 or more seconds, not {wait}")
    return max(operator.index(newer_than or 0), 0)


def _refuse_true(**numbers: Any) -> None:
    for argument, value in numbers.items():
        if value is True:
            raise TypeError(f"{argument} must be a number, not True")


def _seat(
    name: str | bytes,
    run: str | None,
    step: int | None,
    rank: int | None,
    world_size: int | None,
    timeout: float,
    wait: float,
    meshes: list[Any],
) -> Seat:
    mesh_ranks = sorted({each for mesh in meshes for each in mesh.mesh.flatten().tolist()})
    rank, world_size = _rank_and_size(rank, world_size, mesh_ranks)
    if world_size > 1 and step is None:
        raise InvalidArgument("ranks that publish together need a step, so that no two are mixed")
    run = identify(run, world_size, mesh_ranks, timeout)
    return Seat(_as_text(name), run, step, rank, world_size, timeout, wait)


def _tell_other_ranks(client: Client, seat: Seat, refusal: str) -> None:
    if seat.rank > 0:
        with Follower(client, seat).session() as follower:
            follower.join(refusal)
    else:
        with Leader(client, seat).session() as leader:
            leader.gather_offers(refusal)


def _rank_and_size(rank: int | None, world_size: int | None, ranks: list[int]) -> tuple[int, int]:
    if rank is None and world_size is None:
        if not ranks:
            return 0, 1
        if (own := sys.modules["torch"].distributed.get_rank()) not in ranks:
            raise InvalidArgument(f"rank {own} is in none of its DTensors' meshes")
        return ranks.index(own), len(ranks)
    if rank is None or world_size is None or not 0 <= rank < world_size:
        raise InvalidArgument(
            f"rank must be from 0 to below world_size, not {rank} of {world_size}"
        )
    return operator.index(rank), operator.index(world_size)


def _outline_of(metadata: Any) -> Any:
    layout, arrays = _tree.split(metadata)
    if arrays:
        raise TypeError(f"metadata cannot hold an array or bytes, as at {[*next(iter(arrays))]}")
    if len(json.dumps(layout.outline)) > _MOST_METADATA:
        raise InvalidArgument("metadata is at most 64 KiB; put more in the state")
    return layout.outline


def _all_gather(group: Any, into: Any, meshes: list[Any]) -> AllGather:
    if callable(group):
        return lambda value: [*group(value)]
    groups = [group]
    if group is None:
        groups = [g for m in meshes for g in m.get_all_groups()] + _targets.sharding_groups(into)
    return all_gather_over(groups)
