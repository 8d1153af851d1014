"""Publishes sets of model weights, so that a reader gets one version whole or none of it.

A set's shards are kept under keys that no other set uses, and are never rewritten. One put of the
manifest, which names the set, makes it visible. A reader leases every shard before it copies any,
so a set that is replaced meanwhile stays in memory until that reader is done.

    NAME                          the manifest
    NAME/.sets/ID/ARRAY.PART      a shard
    NAME/.writing/ID              exists while the set's publisher may still write the manifest
    NAME/.after/VERSION           wakes the readers who wait for a version after that one
"""

import contextlib
import json
import secrets
import time
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from leasehold import _arrays, _tree
from leasehold._errors import Full, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._native import Client

__all__ = ["Weights", "fetch", "publish", "remove"]

_FORMAT = "leasehold.weights/1"
# A large array is cut up, so that its bytes spread over the nodes.
_SHARD_BYTES = 32 << 20
# Bounds the staging memory for arrays on a device, and the work between renewals.
_BATCH_BYTES = 256 << 20
# A publisher that is silent for this long is taken for dead, and its shards are collected.
_SILENCE_SECONDS = 120.0
# Concurrent publishers can skip a wake-up, so a waiting reader also looks this often.
_POLL_SECONDS = 1.0
_ATTEMPTS = 100


class Weights(NamedTuple):
    """One published set. A later set of the same name has a higher version."""

    version: int
    state: Any


class _Manifest(NamedTuple):
    version: int
    set_id: str
    shard_bytes: int
    layout: _tree.Layout


def publish(client: Client, name: str, state: Any, *, wait: float = 0.0) -> int:
    """Makes `state` the weights called `name`, frees older sets, and gives the new version.

    `state` is a state dict or any other value that `leasehold.tensors` takes. The cluster needs
    room for two sets, and each put waits up to `wait` seconds for it.
    """
    layout, arrays = _tree.split(state)
    try:
        return _Publisher(client, name, wait).publish(layout, [*arrays.values()])
    except Full:
        if not _collect(client, name):
            raise
    # What a dead publisher left behind was in the way.
    return _Publisher(client, name, wait).publish(layout, [*arrays.values()])


def fetch(
    client: Client, name: str, *, into: Any = None, newer_than: int = 0, wait: float = 0.0
) -> Weights | None:
    """The newest set, or None if none above version `newer_than` appears within `wait` seconds.

    With `into`, such as `model.state_dict()`, only the arrays that it has are read, in place, and
    the others come back as None. If that raises, `into` holds no usable weights.
    """
    if not _wait_for_newer(client, name, newer_than, wait):
        return None
    lost = None
    for _ in range(_ATTEMPTS):
        manifest = _read_manifest(client, name)
        if manifest is None:
            raise Unavailable(f"the weights {name!r} were removed during the fetch")
        if manifest.version == lost:
            raise Unavailable(f"the weights {name!r} have lost a shard; publish them again")
        try:
            arrays = _read_set(client, name, manifest, into)
        except LeaseInvalid:
            continue
        if arrays is not None:
            return Weights(manifest.version, manifest.layout.build(arrays))
        lost = manifest.version
    raise Unavailable(f"the weights {name!r} could not be read in {_ATTEMPTS} attempts")


def remove(client: Client, name: str) -> None:
    """Removes the weights called `name`. Readers who have begun still finish."""
    client.remove(name)
    _collect(client, name)


class _Publisher:
    def __init__(self, client: Client, name: str, wait: float) -> None:
        self._client = client
        self._name = name
        self._wait = wait
        self._set_id = secrets.token_hex(8)
        self._claim = f"{name}/.writing/{self._set_id}"
        self._claimed_at = time.monotonic()

    def publish(self, layout: _tree.Layout, arrays: list[Any]) -> int:
        previous = _read_manifest(self._client, self._name)
        try:
            self._write_shards(layout, arrays)
        except BaseException:
            self._discard()
            raise
        manifest = json.dumps([_FORMAT, self._set_id, _SHARD_BYTES, layout]).encode()
        try:
            version = self._client.put(self._name, manifest, keep=True, wait=self._wait)
        except Full:  # After any other failure it may yet take effect, so the claim has to run out.
            self._discard()
            raise
        assert version is not None
        # The set is published. Whatever fails from here on, the next publisher tidies up.
        with contextlib.suppress(Unavailable):
            self._client.remove(self._claim)
            if previous is not None:
                wake_up = _wake_up_key(self._name, previous.version)
                with contextlib.suppress(Full):
                    self._client.put(wake_up, b"", keep=True, ttl=_POLL_SECONDS)
            _collect(self._client, self._name)
        return version

    def _discard(self) -> None:
        with contextlib.suppress(Unavailable):
            self._client.remove_prefix(_set_prefix(self._name, self._set_id))
            self._client.remove(self._claim)

    def _write_shards(self, layout: _tree.Layout, arrays: list[Any]) -> None:
        self._renew_claim()
        for batch in _batches(layout.specs, range(len(arrays))):
            shards: dict[str, _arrays.Raw] = {}
            for index in batch:
                keys = _shard_keys(self._name, self._set_id, _SHARD_BYTES, index, layout)
                parts = _cut(_arrays.to_raw(arrays[index]), _SHARD_BYTES)
                shards.update(zip(keys, parts, strict=True))
            self._client.put_many(shards, keep=True, wait=self._wait)
            self._renew_claim()

    def _renew_claim(self) -> None:
        """Leaves at least half of the claim's time, or raises if it may have run out."""
        sent = time.monotonic()
        seconds = _SILENCE_SECONDS + 4 * self._wait
        self._client.put(self._claim, b"", keep=True, ttl=seconds, wait=self._wait)
        if time.monotonic() - self._claimed_at > seconds / 2:
            raise Unavailable(f"publishing {self._name!r} stalled, and its shards may be gone")
        self._claimed_at = sent


def _collect(client: Client, name: str) -> bool:
    """Removes the sets that are not current and never will be. Says whether there were any."""
    prefix = f"{name}/.sets/"
    sets: dict[str, list[str]] = {}
    for shard in client.scan(prefix):
        sets.setdefault(shard.key.removeprefix(prefix).partition("/")[0], []).append(shard.key)
    # In this order: a set that is unclaimed, and then not current, cannot become current.
    claimed = client.contains_many([f"{name}/.writing/{set_id}" for set_id in sets])
    manifest = _read_manifest(client, name)
    dead = [
        key
        for (set_id, keys), is_claimed in zip(sets.items(), claimed, strict=True)
        if not is_claimed and (manifest is None or set_id != manifest.set_id)
        for key in keys
    ]
    return any(client.remove_many(dead))


def _wait_for_newer(client: Client, name: str, version: int, wait: float) -> bool:
    if not wait >= 0:
        raise InvalidArgument(f"wait must be 0 or more seconds, not {wait}")
    deadline = time.monotonic() + wait
    while True:
        lease = client.lease(name)
        current = lease.version if lease else 0
        del lease
        left = deadline - time.monotonic()
        if current > version or left <= 0:
            return current > version
        client.get(_wake_up_key(name, current) if current else name, wait=min(left, _POLL_SECONDS))


def _read_manifest(client: Client, name: str) -> _Manifest | None:
    for _ in range(_ATTEMPTS):
        lease = client.lease(name)
        if lease is None:
            return None
        with lease, contextlib.suppress(LeaseInvalid):
            text = lease.read()
            if not text.startswith(f'["{_FORMAT}"'.encode()):
                raise InvalidArgument(f"the key {name!r} does not hold published weights")
            _, set_id, shard_bytes, layout = json.loads(text)
            return _Manifest(lease.version, set_id, shard_bytes, _tree.Layout.from_json(layout))
    raise Unavailable(f"the manifest of {name!r} could not be read in {_ATTEMPTS} attempts")


def _read_set(client: Client, name: str, manifest: _Manifest, into: Any) -> list[Any] | None:
    """The set's arrays, or None if a shard is gone."""
    _, set_id, shard_bytes, layout = manifest
    targets = dict.fromkeys(range(len(layout.specs))) if into is None else _match(layout, into)
    keys = {i: _shard_keys(name, set_id, shard_bytes, i, layout) for i in targets}
    wanted = [key for shards in keys.values() for key in shards]
    with Leased(client, wanted) as leased:
        if leased.missing:
            return None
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


def _shard_keys(
    name: str, set_id: str, shard_bytes: int, index: int, layout: _tree.Layout
) -> list[str]:
    parts = -(-layout.specs[index].size // shard_bytes)
    return [f"{_set_prefix(name, set_id)}{index}.{part}" for part in range(parts)]


def _set_prefix(name: str, set_id: str) -> str:
    return f"{name}/.sets/{set_id}/"


def _wake_up_key(name: str, version: int) -> str:
    return f"{name}/.after/{version}"
