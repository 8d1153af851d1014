"""Publishes sets of model weights, so that a reader gets one version whole or none of it.

A reader leases every shard before it copies any, so a set that is replaced meanwhile stays in
memory until that reader is done.
"""

import contextlib
import time
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from leasehold import _arrays, _targets, _tree
from leasehold._errors import Full, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._native import Client
from leasehold._weight_sets import (
    ATTEMPTS,
    Draft,
    Manifest,
    collect,
    current,
    read_manifest,
    wake_up_key,
)

__all__ = ["Weights", "fetch", "publish", "remove"]

# Bounds the staging memory for arrays on a device, and the work between renewals.
_BATCH_BYTES = 256 << 20
# Concurrent publishers can skip a wake-up, so a waiting reader also looks this often.
_POLL_SECONDS = 1.0


class Weights(NamedTuple):
    """One published set. Until the cluster is rebuilt, a later set has a higher version."""

    version: int
    state: Any


def publish(client: Client, name: str, state: Any, *, wait: float = 0.0) -> int:
    """Makes `state` the weights called `name`, frees older sets, and gives the new version.

    `state` is a state dict or any other value that `leasehold.tensors` takes. The cluster needs
    room for two sets, and each put waits up to `wait` seconds for it.
    """
    layout, by_path = _tree.split(state)
    arrays = [*by_path.values()]
    previous = read_manifest(client, name)
    collect(client, name)
    with Draft(client, name, layout, wait) as draft:
        draft.begin()
        for batch in _batches(layout.specs, range(len(arrays))):
            shards: dict[str, _arrays.Raw] = {}
            for i in batch:
                parts = _cut(_arrays.to_raw(arrays[i]), draft.set.shard_bytes)
                shards.update(zip(draft.set.keys(i), parts, strict=True))
            client.put_many(shards, keep=True, wait=wait)
            draft.renew_claim()
        version = draft.commit()
        if previous is not None:
            with contextlib.suppress(Full, Unavailable):
                client.put(wake_up_key(name, previous.version), b"", keep=True, ttl=_POLL_SECONDS)
    return version


def fetch(
    client: Client, name: str, *, into: Any = None, newer_than: int = 0, wait: float = 0.0
) -> Weights | None:
    """The newest set, or None if that is still version `newer_than` after `wait` seconds.

    With `into`, such as `model.state_dict()`, only the arrays that it has are read, in place, and
    the others come back as None. If that raises, `into` holds no usable weights.
    """
    manifest = _wait_for_newer(client, name, newer_than, wait)
    if manifest is None:
        return None
    for _ in range(ATTEMPTS):
        lost = None
        with contextlib.suppress(LeaseInvalid):
            arrays = _read_set(client, manifest, into)
            if arrays is not None:
                return Weights(manifest.version, manifest.layout.build(arrays))
            lost = manifest.version
        manifest = current(client, name)
        if manifest is None:
            raise Unavailable(f"the weights {name!r} were removed during the fetch")
        if manifest.version == lost:
            raise Unavailable(f"the weights {name!r} have lost a shard; publish them again")
    raise Unavailable(f"the weights {name!r} could not be read in {ATTEMPTS} attempts")


def remove(client: Client, name: str) -> None:
    """Removes the weights called `name`. Readers who have begun still finish."""
    client.remove(name)
    collect(client, name)


def _wait_for_newer(client: Client, name: str, version: int, wait: float) -> Manifest | None:
    if not wait >= 0:
        raise InvalidArgument(f"wait must be 0 or more seconds, not {wait}")
    deadline = time.monotonic() + wait
    while True:
        lease = client.lease(name)
        last = lease.version if lease else 0
        del lease
        # The current set never goes back, so any other is newer, even if the cluster has been
        # rebuilt and numbers it lower.
        manifest = current(client, name) if last not in (0, version) else None
        if manifest is not None and manifest.version != version:
            return manifest
        left = deadline - time.monotonic()
        if left <= 0:
            return None
        client.get(wake_up_key(name, last) if last else name, wait=min(left, _POLL_SECONDS))


def _read_set(client: Client, manifest: Manifest, into: Any) -> list[Any] | None:
    """The set's arrays, or None if a shard is gone."""
    layout, shard_bytes = manifest.layout, manifest.set.shard_bytes
    targets = dict.fromkeys(range(len(layout.specs))) if into is None else _match(layout, into)
    keys = {i: manifest.set.keys(i) for i in targets}
    wanted = [key for shards in keys.values() for key in shards]
    with Leased(client, wanted) as leased:
        if leased.missing:
            return None
        _targets.note_change(targets.values())
        arrays: list[Any] = [None] * len(layout.specs)
        for batch in _batches(layout.specs, targets):
            raws = {i: _memory_for(targets[i], layout.specs[i]) for i in batch}
            parts = [part for raw in raws.values() for part in _cut(raw, shard_bytes)]
            leased.read([key for i in batch for key in keys[i]], parts)
            for i, raw in raws.items():
                arrays[i] = _deliver(targets[i], layout.specs[i], raw)
        return arrays


def _match(layout: _tree.Layout, into: Any) -> dict[int, Any]:
    """The arrays of `into`, by their numbers in `layout`."""
    numbers = {path: i for i, path in enumerate(_tree.paths(layout))}
    own, arrays = _tree.split(into)
    targets = {}
    for (path, array), spec in zip(arrays.items(), own.specs, strict=True):
        if path not in numbers:
            raise InvalidArgument(f"the published weights have no array {[*path]}")
        if spec != (published := layout.specs[numbers[path]]):
            raise InvalidArgument(f"{[*path]} was published as {published}, not {spec}")
        _targets.check(array, path)
        targets[numbers[path]] = array if spec.kind in ("numpy", "torch") else None
    return targets


def _memory_for(target: Any, spec: _arrays.Spec) -> _arrays.Raw:
    if target is not None and _arrays.is_raw_shared(target):
        return _arrays.to_raw(target)
    return _arrays.allocate(spec.size)


def _deliver(target: Any, spec: _arrays.Spec, raw: _arrays.Raw) -> Any:
    if target is None:
        return _arrays.from_raw(spec, raw)
    if not _arrays.is_raw_shared(target):
        _arrays.assign(target, _arrays.from_raw(spec, raw))
    return target


def _batches(specs: list[_arrays.Spec], indexes: Iterable[int]) -> Iterator[list[int]]:
    batch: list[int] = []
    size = 0
    for index in indexes:
        batch.append(index)
        size += specs[index].size
        if size >= _BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def _cut(raw: _arrays.Raw, shard_bytes: int) -> list[_arrays.Raw]:
    return [raw[start : start + shard_bytes] for start in range(0, len(raw), shard_bytes)]
