"""Where sets of weights are stored, and when one may be freed. Nothing here lists keys.

A set's shards are kept under keys that no other set uses, and are never rewritten. One put of the
manifest makes a set current. A set is freed only if it is unclaimed, and after that not current,
since only a publisher with a live claim writes the manifest.

    NAME                          the manifest
    NAME/.sets/ID/ARRAY.PART      a shard
    NAME/.slots/N                 lists a set's shards, from before they are put until they are gone
    NAME/.writing/ID              the publisher's claim, which runs out if it dies
    NAME/.freeing/ID              held by the one process that may empty the set's slot
    NAME/.after/VERSION           wakes the readers who wait for a version after that one
"""

import contextlib
import json
import secrets
import time
from typing import NamedTuple

from leasehold._errors import Full, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._native import Client
from leasehold._tree import Layout

# A large array is cut up, so that its bytes spread over the nodes.
SHARD_BYTES = 32 << 20
# A process that is silent for this long is taken for dead.
SILENCE_SECONDS = 120.0
ATTEMPTS = 100
_SLOTS = 64
_FORMAT = "leasehold.weights/1"


class WeightSet(NamedTuple):
    name: str
    id: str
    shard_bytes: int
    sizes: list[int]  # Of its arrays.

    def keys(self, array: int) -> list[str]:
        parts = -(-self.sizes[array] // self.shard_bytes)
        return [f"{self.name}/.sets/{self.id}/{array}.{part}" for part in range(parts)]

    @property
    def claim(self) -> str:
        return f"{self.name}/.writing/{self.id}"


class Manifest(NamedTuple):
    version: int
    set: WeightSet
    layout: Layout


def read_manifest(client: Client, name: str) -> Manifest | None:
    for _ in range(ATTEMPTS):
        lease = client.lease(name)
        if lease is None:
            return None
        with lease, contextlib.suppress(LeaseInvalid):
            text = lease.read()
            if not text.startswith(f'["{_FORMAT}"'.encode()):
                raise InvalidArgument(f"the key {name!r} does not hold published weights")
            _, weight_set, layout = json.loads(text)
            return Manifest(lease.version, WeightSet(*weight_set), Layout.from_json(layout))
    raise Unavailable(f"the manifest of {name!r} could not be read in {ATTEMPTS} attempts")


class Draft:
    """A new set. Leaving `with` frees it, unless it is or may yet become current."""

    def __init__(self, client: Client, name: str, layout: Layout, wait: float) -> None:
        sizes = [spec.size for spec in layout.specs]
        self.set = WeightSet(name, secrets.token_hex(8), SHARD_BYTES, sizes)
        self._client = client
        self._layout = layout
        self._wait = wait
        self._claimed_at = time.monotonic()
        self._in_doubt = False

    def begin(self) -> None:
        self.renew_claim()
        record = json.dumps(self.set).encode()
        for slot in _slots(self.set.name):
            version = self._client.put(slot, record, keep=True, if_absent=True, wait=self._wait)
            if version is not None:
                return
        raise Unavailable(f"{_SLOTS} publishers of {self.set.name!r} are at work, or lately died")

    def renew_claim(self) -> None:
        """Leaves at least half of the claim's time, or raises if it may have run out."""
        sent = time.monotonic()
        seconds = SILENCE_SECONDS + 4 * self._wait
        self._client.put(self.set.claim, b"", keep=True, ttl=seconds, wait=self._wait)
        if time.monotonic() - self._claimed_at > seconds / 2:
            raise Unavailable(f"publishing {self.set.name!r} stalled, and its shards may be gone")
        self._claimed_at = sent

    def commit(self) -> int:
        manifest = json.dumps([_FORMAT, self.set, self._layout]).encode()
        self._in_doubt = True
        try:
            version = self._client.put(self.set.name, manifest, keep=True, wait=self._wait)
        except Full:
            self._in_doubt = False
            raise
        self._in_doubt = False
        assert version is not None
        return version

    def __enter__(self) -> "Draft":
        return self

    def __exit__(self, *raised: object) -> None:
        if self._in_doubt:  # The manifest may still arrive, so the claim has to run out.
            return
        with contextlib.suppress(Unavailable):  # The next publisher tidies up instead.
            self._client.remove(self.set.claim)
            collect(self._client, self.set.name)


def collect(client: Client, name: str) -> None:
    """Frees the sets that are not current and never will be."""
    slots = _slots(name)
    records = {slot: r for slot, r in zip(slots, client.get_many(slots), strict=True) if r}
    sets = {slot: WeightSet(*json.loads(record)) for slot, record in records.items()}
    claimed = client.contains_many([each.claim for each in sets.values()])
    current = read_manifest(client, name)
    for (slot, each), is_claimed in zip(sets.items(), claimed, strict=True):
        if not is_claimed and (current is None or each.id != current.set.id):
            client.remove_many(key for i in range(len(each.sizes)) for key in each.keys(i))
            _empty_slot(client, slot, records[slot], f"{name}/.freeing/{each.id}")


def _empty_slot(client: Client, slot: str, record: bytes, lock: str) -> None:
    """Two collectors must not both remove it: the second could hit the slot's next record."""
    with contextlib.suppress(Full):
        if client.put(lock, b"", keep=True, ttl=SILENCE_SECONDS, if_absent=True) is not None:
            if client.get(slot) == record:
                client.remove(slot)
            client.remove(lock)


def _slots(name: str) -> list[str]:
    return [f"{name}/.slots/{number}" for number in range(_SLOTS)]


def wake_up_key(name: str, version: int) -> str:
    return f"{name}/.after/{version}"
