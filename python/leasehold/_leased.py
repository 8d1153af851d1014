"""Holds many objects in place while they are read in several steps."""

import time
from collections.abc import Iterable, Sequence
from typing import Any

from leasehold._errors import LeaseInvalid, Unavailable
from leasehold._native import Client


class Leased:
    """Leases on a set of keys, which stay readable even if they are removed or overwritten."""

    def __init__(self, client: Client, keys: Sequence[str]) -> None:
        self._client = client
        found = zip(keys, client.lease_many(keys), strict=True)
        self.leases = {key: lease for key, lease in found if lease is not None}
        self.missing = [key for key in keys if key not in self.leases]
        self._renew_at = self._half_time()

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

    def __enter__(self) -> "Leased":
        return self

    def __exit__(self, *raised: object) -> None:
        self._client.release_many(self.leases.values())
