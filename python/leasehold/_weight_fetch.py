"""One rank's fetch: waits for a set, holds it, and reads it once the other ranks hold the same."""

import contextlib
import json
import time
from collections.abc import Callable, Iterator
from typing import Any

from leasehold import _errors
from leasehold._errors import Error, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._native import Client
from leasehold._shards import Local
from leasehold._tree import Layout, Path
from leasehold._weight_index import Index
from leasehold._weight_reader import Reading
from leasehold._weight_sets import (
    ATTEMPTS,
    Manifest,
    WeightSet,
    current,
    next_set_key,
    read_index,
    spare_keys,
)

AllGather = Callable[[Any], list[Any]]

# Concurrent publishers can skip a wake-up, so a waiting reader also looks this often.
_POLL_SECONDS = 1.0
_VERDICT_POLL_SECONDS = 0.25


class Fetch:
    def __init__(
        self, client: Client, name: str, targets: dict[Path, Local] | None, all_gather: AllGather
    ) -> None:
        self._client = client
        self._name = name
        self._targets = targets
        self._all_gather = all_gather
        self._reading: Reading | None = None

    def run(self, newer_than: int, deadline: float) -> tuple[int, Any, Index] | None:
        """The version, the state and the index."""
        begun = False
        for _ in range(ATTEMPTS):
            with contextlib.ExitStack() as stack:
                with self._errors_shared():
                    held = self._hold(newer_than, deadline)
                    if held is not None:
                        stack.enter_context(held[2])
                versions = self._agree(held and held[0])
                if versions == {None} and begun:
                    raise Unavailable(f"the weights {self._name!r} were removed during the fetch")
                if versions == {None}:
                    return None
                if held is None or len(versions) > 1:
                    continue
                version, reading, leased = held
                begun, state, whole = True, None, False
                with self._errors_shared(), contextlib.suppress(LeaseInvalid):
                    state, whole = reading.read(leased), True
            if self._agree(whole) == {True}:
                return version, state, reading.index
            deadline = 0
        raise Unavailable(f"the weights {self._name!r} could not be read in {ATTEMPTS} attempts")

    def _agree(self, vote: object) -> set[object]:
        votes = self._all_gather(vote)
        for kind, text in (each for each in votes if isinstance(each, list | tuple)):
            raise getattr(_errors, kind)(f"another rank's fetch failed: {text}")
        return set(votes)

    @contextlib.contextmanager
    def _errors_shared(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            kind = type(error).__name__ if isinstance(error, Error) else "InvalidArgument"
            self._all_gather([kind, str(error)])
            raise

    def _hold(self, newer_than: int, deadline: float) -> tuple[int, Reading, Leased] | None:
        """Leases every shard that is needed, so that the set stays though it is replaced."""
        lost = None
        for _ in range(ATTEMPTS):
            if (manifest := self._await_other(newer_than, deadline)) is None:
                return None
            if manifest.version == lost:
                raise Unavailable(
                    f"the weights {self._name!r} have lost a shard; publish them again"
                )
            if (reading := self._plan(manifest.set, manifest.layout)) is not None:
                leased = Leased(self._client, reading.keys)
                if leased.missing:
                    leased.look_elsewhere(spare_keys)
                if not leased.missing:
                    return manifest.version, reading, leased
                self._client.release_many(leased.leases.values())
            lost = manifest.version
        raise Unavailable(f"the weights {self._name!r} changed during each of {ATTEMPTS} attempts")

    def _plan(self, weight_set: WeightSet, layout: Layout | None = None) -> Reading | None:
        if self._reading is None or self._reading.set != weight_set:
            index = read_index(self._client, weight_set, layout)
            self._reading = index and Reading(weight_set, index, self._targets)
        return self._reading

    def _await_other(self, version: int, deadline: float) -> Manifest | None:
        client, name = self._client, self._name
        followed = None
        while True:
            lease = client.lease(name)
            last = lease.version if lease else 0
            del lease
            # The current set never goes back, so any other is newer, even if the cluster has been
            # rebuilt and numbers it lower.
            manifest = current(client, name) if last not in (0, version) else None
            if manifest is not None and manifest.version != version:
                return manifest
            if (left := deadline - time.monotonic()) <= 0:
                return None
            record = None
            with contextlib.suppress(Unavailable):  # It is only a hint.
                record = client.get(next_set_key(name, last), wait=min(left, _POLL_SECONDS))
            if not record:
                continue
            coming = WeightSet(*json.loads(record))
            if coming != followed and client.contains(coming.claim):
                followed = coming
                self._prefetch(coming, deadline)
            elif client.contains(coming.verdict):  # It was condemned, or is of a removed name.
                time.sleep(_VERDICT_POLL_SECONDS / 10)
            else:
                client.get(coming.verdict, wait=min(left, _VERDICT_POLL_SECONDS))

    def _prefetch(self, coming: WeightSet, deadline: float) -> None:
        """Touches none of the caller's arrays, since the set may never be published."""
        with contextlib.suppress(InvalidArgument):
            if (reading := self._plan(coming)) is not None:
                reading.prefetch(self._client, min(max(deadline - time.monotonic(), 0), 86400))
