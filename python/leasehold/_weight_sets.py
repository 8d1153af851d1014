"""Where sets of weights are stored, and when one may be freed. Nothing here lists keys.

A set's shards are kept under keys that no other set uses, and are never rewritten. A put of the
manifest gives the set its version. That put can land at any time, even after the set was freed, so
it decides nothing. The set's verdict does, and only the first put of a verdict counts: it confirms
the set, or condemns it. The current set is the confirmed one with the highest version, and it is
never freed while NAME exists. A verdict holds only while the set exists, and goes after it.

    NAME                          the manifest that was put last
    NAME/.sets/ID/ARRAY.PART      a shard
    NAME/.slots/N                 lists a set's shards, from before they are put until they are gone
    NAME/.exists/ID               put once, before the slot; a set exists while it has either
    NAME/.verdict/ID              empty if it condemns; else the set's version and layout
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
_CONDEMNED = b""


class WeightSet(NamedTuple):
    name: str
    id: str
    shard_bytes: int
    sizes: list[int]  # Of its arrays.

    def keys(self, array: int) -> list[str]:
        parts = -(-self.sizes[array] // self.shard_bytes)
        return [f"{self.name}/.sets/{self.id}/{array}.{part}" for part in range(parts)]

    def all_keys(self) -> list[str]:
        shards = [key for array in range(len(self.sizes)) for key in self.keys(array)]
        return [*shards, self.mark]

    @property
    def mark(self) -> str:
        return f"{self.name}/.exists/{self.id}"

    @property
    def record(self) -> bytes:
        return json.dumps(self).encode()

    @property
    def verdict(self) -> str:
        return f"{self.name}/.verdict/{self.id}"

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


def current(client: Client, name: str) -> Manifest | None:
    """The set to read. That is the one in the manifest, unless its publisher was taken for dead."""
    seen = None
    for _ in range(ATTEMPTS):
        last = read_manifest(client, name)
        try:
            if last is None or _confirm(client, last):
                return last
        except Full:  # It has no verdict, so it is whole.
            return last
        # A survey takes several calls, so it counts once a second one agrees.
        newest = _newest(_survey(client, _listed(client, name)))
        if seen == (last, newest):
            return newest
        seen = (last, newest)
    raise Unavailable(f"the weights {name!r} changed during each of {ATTEMPTS} attempts")


def _confirm(client: Client, manifest: Manifest, wait: float = 0.0) -> bool:
    """Confirms a set whose manifest has landed. False if it was condemned first, or is gone."""
    weight_set = manifest.set
    verdict = client.get(weight_set.verdict)
    if verdict is None:
        if not _exists(client, weight_set):
            return False
        verdict = json.dumps([manifest.version, manifest.layout]).encode()
        if client.put(weight_set.verdict, verdict, keep=True, if_absent=True, wait=wait) is None:
            verdict = client.get(weight_set.verdict)
    if not verdict:
        return False
    if _exists(client, weight_set):
        return True
    client.remove(weight_set.verdict)  # It may have been put after the set was freed.
    return False


def _exists(client: Client, weight_set: WeightSet) -> bool:
    """Sets of release 0.1.0 have no mark, and a stalled collector can empty the wrong slot."""
    name = weight_set.name
    return client.contains(weight_set.mark) or weight_set in _listed(client, name).values()


def _condemn(client: Client, weight_set: WeightSet) -> bool:
    """False if the set has a verdict already."""
    return client.put(weight_set.verdict, _CONDEMNED, keep=True, if_absent=True) is not None


class _Entry(NamedTuple):
    slot: str
    set: WeightSet
    verdict: bytes | None


def _listed(client: Client, name: str) -> dict[str, WeightSet]:
    slots = _slots(name)
    records = zip(slots, client.get_many(slots), strict=True)
    return {slot: WeightSet(*json.loads(record)) for slot, record in records if record}


def _survey(client: Client, sets: dict[str, WeightSet]) -> list[_Entry]:
    """Those of `sets` that still had their slots after their verdicts were read."""
    verdicts = client.get_many([each.verdict for each in sets.values()])
    found = zip(sets.items(), verdicts, client.get_many(sets), strict=True)
    return [_Entry(at, each, verdict) for (at, each), verdict, now in found if now == each.record]


def _newest(entries: list[_Entry]) -> Manifest | None:
    confirmed = []
    for entry in entries:
        if entry.verdict:
            version, layout = json.loads(entry.verdict)
            confirmed.append(Manifest(version, entry.set, Layout.from_json(layout)))
    return max(confirmed, key=lambda manifest: manifest.version, default=None)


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
        self._published = False

    def begin(self) -> None:
        self.renew_claim()
        self._client.put(self.set.mark, b"", keep=True, wait=self._wait)
        record = self.set.record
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
            raise self._stalled()
        self._claimed_at = sent

    def commit(self) -> int:
        manifest = json.dumps([_FORMAT, self.set, self._layout]).encode()
        self._in_doubt = True
        try:
            version = self._client.put(self.set.name, manifest, keep=True, wait=self._wait)
        except Full:
            self._in_doubt = False
            raise
        assert version is not None
        self._published = self._win_verdict(Manifest(version, self.set, self._layout))
        self._in_doubt = False
        if not self._published:
            raise self._stalled()
        return version

    def _win_verdict(self, manifest: Manifest) -> bool:
        try:
            return _confirm(self._client, manifest, self._wait)
        except Full:
            if not _condemn(self._client, self.set):  # A reader may have found room.
                return _confirm(self._client, manifest)
            self._in_doubt = False
            raise

    def _stalled(self) -> Unavailable:
        return Unavailable(f"publishing {self.set.name!r} stalled, and its shards may be gone")

    def __enter__(self) -> "Draft":
        return self

    def __exit__(self, *raised: object) -> None:
        if self._in_doubt:  # The manifest may still arrive, so the claim has to run out.
            return
        with contextlib.suppress(Unavailable):  # The next publisher tidies up instead.
            if not self._published:  # Shards that were put after a stall may have no slot.
                self._client.remove_many(self.set.all_keys())
            self._client.remove(self.set.claim)
            collect(self._client, self.set.name)


def collect(client: Client, name: str) -> None:
    """Frees the sets that are not current and never will be."""
    sets = _listed(client, name)
    claims = client.contains_many([each.claim for each in sets.values()])
    claimed = {slot for slot, present in zip(sets, claims, strict=True) if present}
    in_use = current(client, name)  # It confirms the set of a publisher that died just too soon.
    entries = _survey(client, sets)
    newest = _newest(entries)
    spared = {manifest.set.id for manifest in (in_use, newest) if manifest}
    if not client.contains(name):
        spared.clear()
    for slot, each, verdict in entries:
        if slot in claimed or each.id in spared:
            continue
        with contextlib.suppress(Full):
            if verdict is not None or _condemn(client, each):
                _free(client, slot, each)


def _free(client: Client, slot: str, weight_set: WeightSet) -> None:
    client.remove_many(weight_set.all_keys())
    # Two collectors must not both empty the slot: the second could hit its next record.
    lock = f"{weight_set.name}/.freeing/{weight_set.id}"
    if client.put(lock, b"", keep=True, ttl=SILENCE_SECONDS, if_absent=True) is not None:
        if client.get(slot) == weight_set.record:
            client.remove(slot)
        client.remove_many([weight_set.verdict, lock])


def _slots(name: str) -> list[str]:
    return [f"{name}/.slots/{number}" for number in range(_SLOTS)]


def wake_up_key(name: str, version: int) -> str:
    return f"{name}/.after/{version}"
