"""Holds many objects in place while they are read in several steps."""

import math
import time
from collections.abc import Iterable, Sequence
from typing import Any

from leasehold._errors import LeaseInvalid, Unavailable
from leasehold._native import Client, Lease


class Leased:
    """Leases on a set of keys, which stay readable even if they are removed or overwritten."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self.leases: dict[str, Lease] = {}
        self._renew_at = math.inf

    def add(self, keys: Iterable[str]) -> None:
        """Leases those that are stored."""
        new = [key for key in dict.fromkeys(keys) if key not in self.leases]
        found = zip(new, self._client.lease_many(new), strict=True)
        self.leases |= {key: lease for key, lease in found if lease is not None}
        self._renew_at = self._half_time()

    def change_to(self, keys: Iterable[str]) -> set[str]:
        """`add`, once all others have been released. Gives those that are not stored."""
        wanted = dict.fromkeys(keys)
        if others := [self.leases.pop(key) for key in self.leases.keys() - wanted]:
            self._client.release_many(others)
        self.add(wanted)
        return set() if len(self.leases) == len(wanted) else wanted.keys() - self.leases.keys()

    def read(self, keys: Iterable[str], buffers: Sequence[Any], offset: int = 0) -> None:
        """Fills each buffer from `offset` in its object, or raises `LeaseInvalid`."""
        self._renew_if_due()
        leases = [self.leases[key] for key in keys]
        self._client.read_many(leases, buffers, [offset] * len(leases))

    def _renew_if_due(self) -> None:
        if time.monotonic() <= self._renew_at:
            return
        try:
            for lease in self.leases.values():
                lease.renew()
        except Unavailable as error:  # Another copy may still grant a new lease.
            raise LeaseInvalid(f"a lease could not be renewed: {error}") from error
        self._renew_at = self._half_time()

    def _half_time(self) -> float:
        shortest = min((lease.remaining for lease in self.leases.values()), default=0.0)
        return time.monotonic() + shortest / 2

    def release(self) -> None:
        leases, self.leases = self.leases, {}
        self._client.release_many(leases.values())
