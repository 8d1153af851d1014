"""Holds off the removal of a TransferQueue job's rows while a checkpoint is saved.

Removals wait while one key exists. It has a ttl, so a saver that dies holds them up only briefly.
"""

import math
import threading
import time
from pathlib import Path

from leasehold._errors import Error
from leasehold._native import Client
from leasehold._own_steps import own_steps

_POLL_SECONDS = 0.02
_TTL = 20.0  # It is longer than a failover takes.
_RENEW_EVERY = _TTL / 5
_LINGER = 3.0


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Pause:
    """It begins once any other saver's has ended, and soon ends unless it is told to `stay`."""

    def __init__(self, client: Client, key: str, *, wait: float) -> None:
        self._client = client
        self._key = key
        self._lock = threading.Lock()
        self._folder: Path | None = None
        self._keeper = threading.Thread(target=self._keep, name="leasehold", daemon=True)
        while client.put(key, b"", keep=True, ttl=_TTL, wait=wait, if_absent=True) is None:
            time.sleep(_POLL_SECONDS)
        self._renewed_at = _now()
        self._ends_at = self._renewed_at + _TTL
        client.put(key, b"", keep=True, ttl=_TTL)  # The first may have waited for long.
        self._keeper.start()

    def has_held(self) -> bool:
        """Whether it has been in force from its beginning until now."""
        return _now() < self._renewed_at + _TTL

    def linger(self, folder: Path) -> None:
        """TransferQueue does not say whether a copy is to follow. If not, it renames the folder."""
        with self._lock:
            self._folder, self._ends_at = folder, _now() + _LINGER

    def stay(self) -> None:
        with self._lock:
            self._folder, self._ends_at = None, math.inf

    def end(self) -> None:
        with self._lock:
            self._ends_at = 0.0
        self._keeper.join()

    def _keep(self) -> None:
        while self._goes_on():
            if (sent := _now()) > self._renewed_at + _RENEW_EVERY:
                with own_steps(Error):
                    self._client.put(self._key, b"", keep=True, ttl=_TTL)
                    if self.has_held():
                        self._renewed_at = sent
            time.sleep(_POLL_SECONDS)

    def _goes_on(self) -> bool:
        with self._lock:
            if not self.has_held():  # The key may be another saver's by now.
                return False
            if _now() < self._ends_at and (self._folder is None or self._folder.exists()):
                return True
            self._renewed_at = -math.inf
        with own_steps(Error):
            self._client.remove(self._key)
        return False
