"""A set of weights from its first put until it is published. `_weight_sets` has the rules."""

import contextlib
import json
import secrets
import time

from leasehold._errors import Full, InvalidArgument, Unavailable
from leasehold._heartbeat import Heartbeat
from leasehold._native import Client
from leasehold._weight_index import Placement
from leasehold._weight_sets import (
    FORMAT,
    Manifest,
    WeightSet,
    collect,
    condemn,
    confirm,
    listed,
    next_set_key,
    read_manifest,
)

# A publisher that is silent for this long is taken for dead by the next.
SILENCE_SECONDS = 2.5
# Readers pass shards on while later ones are put, so a set is cut into many, within these sizes.
LEAST_SHARD_BYTES = 256 << 10
MOST_SHARD_BYTES = 32 << 20


def _shard_bytes(sizes: list[int]) -> int:
    wanted = max(max(sizes) // 1024, sum(sizes) // 2048, LEAST_SHARD_BYTES)
    return min(1 << wanted.bit_length() - 1, MOST_SHARD_BYTES)


def _make_way(client: Client, name: str) -> None:
    """Frees what dead publishers have left, once each claim has been renewed or has run out."""

    def versions(claims: list[str]) -> dict[str, int]:
        leases = zip(claims, client.lease_many(claims), strict=True)
        return {claim: lease.version for claim, lease in leases if lease}

    unchanged = versions([each.claim for each in listed(client, name).values()])
    give_up_at = time.monotonic() + SILENCE_SECONDS + 1
    while unchanged and time.monotonic() < give_up_at:
        time.sleep(0.01)
        unchanged = dict(unchanged.items() & versions([*unchanged]).items())
    collect(client, name)


class Draft:
    """A new set. Leaving `with` frees it, unless it is or may yet become current."""

    def __init__(
        self, client: Client, name: str, placement: Placement, ttl: float | None, wait: float
    ) -> None:
        self._index = placement.stored.encode()
        sizes = [*placement.sizes, len(self._index)]
        self.set = WeightSet(name, secrets.token_hex(8), _shard_bytes(sizes), sizes, ttl)
        self._client = client
        self._wait = wait
        self._previous = None
        with contextlib.suppress(Unavailable):  # Older sets may be out of reach, or lost.
            self._previous = read_manifest(client, name)
            _make_way(client, name)
        self._heartbeat = Heartbeat(client, SILENCE_SECONDS)
        self._began = time.monotonic()
        self._in_doubt = False
        self._published = False

    def begin(self) -> None:
        """Lists the set, stores its index, and tells waiting readers that it is coming."""
        client, own = self._client, self.set
        self._heartbeat.add(own.claim, b"", self._wait)
        client.put(own.mark, b"", wait=self._wait, **own.retention)
        # Where every copy is down, this is what lets a key that is new be known to be missing.
        client.remove_many([own.verdict], return_exceptions=True)
        client.put(own.slot, own.record, wait=self._wait, **own.retention)
        starts = range(0, len(self._index), own.shard_bytes)
        parts = (self._index[at : at + own.shard_bytes] for at in starts)
        index = zip(own.keys(len(own.sizes) - 1), parts, strict=True)
        client.put_many(index, wait=self._wait, **own.retention)
        announcement = next_set_key(own.name, self._previous.version if self._previous else 0)
        self._heartbeat.add(announcement, own.record, self._wait)

    def commit(self) -> int:
        manifest = json.dumps([FORMAT, self.set, None]).encode()
        ttl = self.set.ttl and self.set.ttl - (time.monotonic() - self._began)
        if ttl is not None and ttl <= 0:
            raise InvalidArgument(f"publishing took longer than the ttl of {self.set.ttl} s")
        self._in_doubt = True
        try:
            version = self._client.put(self.set.name, manifest, keep=True, ttl=ttl, wait=self._wait)
        except Full:
            self._in_doubt = False
            raise
        assert version is not None
        self._published = self._win_verdict(Manifest(version, self.set))
        self._in_doubt = False
        if not self._published:
            raise self._stalled()
        return version

    def _win_verdict(self, manifest: Manifest) -> bool:
        try:
            return confirm(self._client, manifest, self._wait)
        except Full:
            if not condemn(self._client, self.set):  # A reader may have found room.
                return confirm(self._client, manifest)
            self._in_doubt = False
            raise

    def _stalled(self) -> Unavailable:
        return Unavailable(f"publishing {self.set.name!r} stalled, and its shards may be gone")

    def __enter__(self) -> "Draft":
        return self

    def __exit__(self, *raised: object) -> None:
        self._heartbeat.stop()
        if self._in_doubt:  # The manifest may still arrive, so the claim has to run out.
            return
        with contextlib.suppress(Unavailable):  # The next publisher tidies up instead.
            if not self._published:  # Shards that were put after a stall may have no slot.
                self._client.remove_many(self.set.all_keys())
            self._client.remove(self.set.claim)
            collect(self._client, self.set.name)
