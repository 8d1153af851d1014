"""Where sets of weights are stored, and when one may be freed.

A set's shards are kept under keys that no other set uses, and are never rewritten. A put of the
manifest gives the set its version. That put can land at any time, even after the set was freed, so
it decides nothing. The set's verdict does, and only the first put of a verdict counts: it confirms
the set, or condemns it. The current set is the confirmed one with the highest version, and it is
never freed while NAME exists. A verdict holds only while the set exists, and goes after it.

    NAME                          the manifest that was put last
    NAME/.sets/ID/STREAM.PART     a shard of one rank's stream, or of the index, which is the last
    NAME/.sets/ID/STREAM.PART~N   the same, instead or as well, if a node was slow to take it
    NAME/.slots/ID                lists a set's shards, from before they are put until they are gone
    NAME/.exists/ID               put once, before the slot; a set exists while it has either
    NAME/.verdict/ID              empty if it condemns; else the set's version
    NAME/.writing/ID              the publisher's claim, which runs out if it dies
    NAME/.after/VERSION           the set that is being written to follow that version

Sets of the first format have a stream for each array and no index. Their layout is in the manifest
and the verdict, and their slots are numbered.
"""

import contextlib
import json
from typing import Any, NamedTuple

from leasehold._errors import Full, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._native import Client
from leasehold._tree import Layout
from leasehold._weight_index import Index

ATTEMPTS = 100
_SPARE_KEYS = 2  # As in leasehold/slices.h.
FORMAT = "leasehold.weights/2"
_FORMATS = tuple(f'["{each}"'.encode() for each in ("leasehold.weights/1", FORMAT))
_CONDEMNED = b""
# With a ttl, all else outlasts the manifest by this much, which is more than clocks may differ.
_TTL_MARGIN = 2.0


def spare_keys(key: str) -> list[str]:
    return [f"{key}~{number + 1}" for number in range(_SPARE_KEYS)]


class WeightSet(NamedTuple):
    name: str
    id: str
    shard_bytes: int
    sizes: list[int]  # Of its streams.
    ttl: float | None = None

    def key(self, stream: int, part: int) -> str:
        return f"{self.name}/.sets/{self.id}/{stream}.{part}"

    def keys(self, stream: int) -> list[str]:
        return [
            self.key(stream, part) for part in range(-(-self.sizes[stream] // self.shard_bytes))
        ]

    def keys_and_spares(self, stream: int) -> list[str]:
        return [each for key in self.keys(stream) for each in (key, *spare_keys(key))]

    @property
    def retention(self) -> dict[str, Any]:
        """The options of a put that must last as long as the set."""
        return {"keep": True, "ttl": self.ttl and self.ttl + _TTL_MARGIN}

    def all_keys(self) -> list[str]:
        shards = [key for stream in range(len(self.sizes)) for key in self.keys_and_spares(stream)]
        return [*shards, self.mark]

    @property
    def mark(self) -> str:
        return f"{self.name}/.exists/{self.id}"

    @property
    def slot(self) -> str:
        return f"{self.name}/.slots/{self.id}"

    @property
    def record(self) -> bytes:
        return json.dumps(self if self.ttl else self[:-1]).encode()

    @property
    def verdict(self) -> str:
        return f"{self.name}/.verdict/{self.id}"

    @property
    def claim(self) -> str:
        return f"{self.name}/.writing/{self.id}"


class Manifest(NamedTuple):
    version: int
    set: WeightSet
    layout: Layout | None = None


def read_index(client: Client, weight_set: WeightSet, layout: Layout | None = None) -> Index | None:
    """None if the set is gone."""
    if layout is not None:
        return Index.of_first_format(layout)
    parts = client.get_many(weight_set.keys(len(weight_set.sizes) - 1))
    return Index.decode(b"".join(filter(None, parts))) if all(parts) else None


def read_manifest(client: Client, name: str) -> Manifest | None:
    for _ in range(ATTEMPTS):
        lease = client.lease(name)
        if lease is None:
            return None
        with lease, contextlib.suppress(LeaseInvalid):
            text = lease.read()
            if not text.startswith(_FORMATS):
                raise InvalidArgument(f"the key {name!r} does not hold published weights")
            _, weight_set, layout = json.loads(text)
            return Manifest(
                lease.version, WeightSet(*weight_set), layout and Layout.from_json(layout)
            )
    raise Unavailable(f"the manifest of {name!r} could not be read in {ATTEMPTS} attempts")


def current(client: Client, name: str) -> Manifest | None:
    """The set to read. That is the one in the manifest, unless its publisher was taken for dead."""
    seen = None
    for _ in range(ATTEMPTS):
        last = read_manifest(client, name)
        try:
            if last is None or confirm(client, last):
                return last
        except Full:  # It has no verdict, so it is whole.
            return last
        # A survey takes several calls, so it counts once a second one agrees.
        newest = _newest(_survey(client, listed(client, name)))
        if seen == (last, newest):
            return newest
        seen = (last, newest)
    raise Unavailable(f"the weights {name!r} changed during each of {ATTEMPTS} attempts")


def confirm(client: Client, manifest: Manifest, wait: float = 0.0) -> bool:
    """Confirms a set whose manifest has landed. False if it was condemned first, or is gone."""
    weight_set = manifest.set
    verdict = client.get(weight_set.verdict)
    if verdict is None:
        if not _exists(client, weight_set):
            return False
        verdict = json.dumps([manifest.version, manifest.layout]).encode()
        if (
            client.put(
                weight_set.verdict, verdict, if_absent=True, wait=wait, **weight_set.retention
            )
            is None
        ):
            verdict = client.get(weight_set.verdict)
    if not verdict:
        return False
    if _exists(client, weight_set):
        return True
    client.remove(weight_set.verdict)  # It may have been put after the set was freed.
    return False


def _exists(client: Client, weight_set: WeightSet) -> bool:
    """Sets of release 0.1.0 have no mark."""
    name = weight_set.name
    return client.contains(weight_set.mark) or weight_set in listed(client, name).values()


def condemn(client: Client, weight_set: WeightSet) -> bool:
    """False if the set has a verdict already."""
    return client.put(weight_set.verdict, _CONDEMNED, keep=True, if_absent=True) is not None


class _Entry(NamedTuple):
    slot: str
    set: WeightSet
    verdict: bytes | None


def listed(client: Client, name: str) -> dict[str, WeightSet]:
    slots = sorted(info.key for info in client.scan(f"{name}/.slots/"))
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
            confirmed.append(Manifest(version, entry.set, layout and Layout.from_json(layout)))
    return max(confirmed, key=lambda manifest: manifest.version, default=None)


def collect(client: Client, name: str) -> None:
    """Frees the sets that are not current and never will be."""
    sets = listed(client, name)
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
            if verdict is not None or condemn(client, each):
                _free(client, slot, each)


def _free(client: Client, slot: str, weight_set: WeightSet) -> None:
    try:
        client.remove_many(weight_set.all_keys())
    except Unavailable:  # Where every copy is down, the first remove of an unused key is in doubt.
        client.remove_many(weight_set.all_keys())
    client.remove(slot)
    client.remove(weight_set.verdict)


def next_set_key(name: str, version: int) -> str:
    return f"{name}/.after/{version}"
