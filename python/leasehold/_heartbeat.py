"""Keys that exist for as long as their process is alive."""

import contextlib
import threading

from leasehold._errors import Error
from leasehold._native import Client

_BEATS = 5  # In each ttl.


class Heartbeat:
    """Puts keys again and again, each with a short ttl, until it is stopped."""

    def __init__(self, client: Client, ttl: float) -> None:
        self._client = client
        self._ttl = ttl
        self._stopped = threading.Event()
        self._threads: list[threading.Thread] = []

    def add(self, key: str, value: bytes, wait: float = 0.0) -> None:
        """Returns once the key is there. Each has a thread, so a slow node holds up no other."""
        self._client.put(key, value, keep=True, ttl=self._ttl, wait=wait)
        thread = threading.Thread(target=self._beat, args=(key, value), daemon=True)
        thread.start()
        self._threads.append(thread)

    def _beat(self, key: str, value: bytes) -> None:
        while not self._stopped.wait(self._ttl / _BEATS):
            with contextlib.suppress(Error):
                self._client.put(key, value, keep=True, ttl=self._ttl)

    def stop(self) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()
