"""Where a TransferQueue job keeps its samples.

A job starts in a namespace named after its controller, and moves when it loads a checkpoint.

    PREFIX/JOB/home                the job's namespace, once it has moved
    NAMESPACE/{GROUP}/INDEX/FIELD  one field of one sample
    NAMESPACE/fields/N             the name of the N-th field
    NAMESPACE/owner                the `home` key of the job that last moved here
    NAMESPACE/checkpointed         a checkpoint refers to these samples, so they outlive the job
"""

import logging
import threading
import zlib
from collections.abc import Iterable, Iterator
from typing import Any

from leasehold._errors import InvalidArgument
from leasehold._listing import ObjectInfo, scan
from leasehold._native import Client

# Neighbouring samples are mostly put and read together. Larger groups would save more messages,
# but leave a small batch of large samples to few nodes. See journal/transfer-queue.md.
_GROUP = 8

_log = logging.getLogger("leasehold.transfer_queue")


class Namespace:
    """The samples under one prefix."""

    def __init__(self, client: Client, prefix: str, options: dict[str, Any]) -> None:
        self.client = client
        self.prefix = prefix
        self.owner_key = f"{prefix}owner"
        self.checkpointed_key = f"{prefix}checkpointed"
        self._options = options
        self._cells = f"{prefix}{{{zlib.crc32(prefix.encode()):x}-"  # Jobs spread differently.
        self._fields: list[str] = []
        self._lock = threading.Lock()

    def keys(self, field: str, indexes: Iterable[int]) -> list[str]:
        cells = self._cells
        return [f"{cells}{index // _GROUP}}}/{index}/{field}" for index in indexes]

    def cell_of(self, key: str) -> tuple[str, int]:
        """The field and index that `key` stands for."""
        _, index, field = key.removeprefix(self._cells).split("/", 2)
        return field, int(index)

    def scan(self) -> Iterator[ObjectInfo]:
        return scan(self.client, self._cells, whole=True)

    def put(self, fields: Iterable[str], cells: Iterable[tuple[str, Any]]) -> None:
        with self._lock:
            for field in fields:
                while field not in self._fields:
                    self.note(self._next_field_key(), field, if_absent=True)
                    self._catch_up()
        self.client.put_many(cells, **self._options)

    def note(self, key: str, text: str, *, if_absent: bool = False) -> bool:
        """Stores a record that outlasts the samples' `ttl`, and says whether it did."""
        options: dict[str, Any] = {**self._options, "ttl": None, "if_absent": if_absent}
        return self.client.put(key, text.encode(), **options) is not None

    def clear(self, indexes: list[int]) -> None:
        """TransferQueue names only the fields that the samples share, so this tries them all."""
        with self._lock:
            self._catch_up()
            fields = [*self._fields]
        self.client.remove_many([key for field in fields for key in self.keys(field, indexes)])

    def leave(self) -> None:
        if self.client.contains(self.checkpointed_key):
            _log.warning("The samples under %s stay, as a checkpoint refers to them", self.prefix)
        else:
            self.client.remove_prefix(self.prefix)

    def _catch_up(self) -> None:
        while (field := self.client.get(self._next_field_key())) is not None:
            self._fields.append(field.decode())

    def _next_field_key(self) -> str:
        return f"{self.prefix}fields/{len(self._fields)}"


class Job:
    """One process's knowledge of its job's namespace."""

    def __init__(self, client: Client, prefix: str, name: str, options: dict[str, Any]) -> None:
        # Braces in the prefix would make one group of the whole job.
        self.prefix = f"{prefix}/{name}".replace("{", "%7B").replace("}", "%7D")
        self._client = client
        self._options = options
        self._home_key = f"{self.prefix}/home"
        self._namespace = Namespace(client, f"{self.prefix}/", options)

    def namespace(self) -> Namespace:
        """Any process of the job may have loaded a checkpoint since this one last asked."""
        namespace, is_ours = self._look_up()
        if not is_ours:
            raise InvalidArgument(f"a job restarted from a checkpoint has taken {namespace.prefix}")
        return namespace

    def move_to(self, prefix: str) -> Namespace:
        """Leaves the job's namespace, and takes another from whichever job has it."""
        old, is_ours = self._look_up()
        if is_ours and old.prefix != prefix:
            old.leave()
        new = self._namespace = Namespace(self._client, prefix, self._options)
        if last_owner := self._client.get(new.owner_key):
            self._client.remove(last_owner)
        new.note(new.owner_key, self._home_key)
        new.note(self._home_key, prefix)
        return new

    def end(self) -> None:
        namespace, is_ours = self._look_up()
        if is_ours:
            namespace.leave()
        self._client.remove(self._home_key)

    def _look_up(self) -> tuple[Namespace, bool]:
        while True:
            known = self._namespace
            home, owner = self._client.get_many([self._home_key, known.owner_key])
            if home is None or home.decode() == known.prefix:
                return known, owner in (None, self._home_key.encode())
            self._namespace = Namespace(self._client, home.decode(), self._options)
