"""Where a TransferQueue job keeps its samples.

A job starts in a namespace named after its controller. Each load of a checkpoint begins a new
generation, which reads the rows of earlier ones but writes only its own. So a late put of the job
that had the samples before cannot replace any row that has been put since.

    PREFIX/JOB.home                           the job's place, once it has loaded a checkpoint
    PREFIX/JOB.saving                         a checkpoint is being saved, so writes wait
    PREFIX/JOB.putting/ID                     a put of several fields is under way
    NAMESPACE/{GROUP}/INDEX[GENERATION]/FIELD one field of one sample
    NAMESPACE/fields/N                        the name of the N-th field
    NAMESPACE/field-sets/N                    the N-th set of fields that some put wrote together
    NAMESPACE/trusted[GENERATION]             the earlier rows that are surely their samples' own
    NAMESPACE/owner                           the `home` key of the job that last moved here
    NAMESPACE/checkpointed/ID                 a checkpoint needs these samples to outlive the job
"""

import contextlib
import functools
import json
import logging
import uuid
import zlib
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

from leasehold._errors import Error, InvalidArgument, Unavailable
from leasehold._listing import ObjectInfo, scan
from leasehold._native import Client
from leasehold._numbering import Numbering
from leasehold._stamps import Row, Stamp, new_put_id

# Neighbouring samples are mostly put and read together. Larger groups would save more messages,
# but leave a small batch of large samples to few nodes. See journal/transfer-queue.md.
_GROUP = 8

_log = logging.getLogger("leasehold.transfer_queue")


class Cell(NamedTuple):
    sample: int
    generation: str
    field: str

    @classmethod
    def parse(cls, name: str) -> "Cell":
        sample, field = name.split("/", 1)
        index, at, generation = sample.partition("@")
        return cls(int(index), at + generation, field)


class Place(NamedTuple):
    prefix: str
    generations: tuple[str, ...] = ("",)  # Newest first. The job writes in that one.
    is_loading: bool = False  # Its controller may not have the checkpoint yet, so no call may run.

    @classmethod
    def after(cls, prefix: str, generations: Iterable[str]) -> "Place":
        """Generations sort by age. Two that follow the same one differ in a random part."""
        older = sorted(set(generations), reverse=True)
        number = int(older[0][1:7], 16) + 1 if older and older[0] else 0
        return cls(prefix, (f"@{number:06x}{uuid.uuid4().hex[:8]}", *older))


class Namespace:
    """The samples in one place."""

    def __init__(self, client: Client, place: Place, options: dict[str, Any]) -> None:
        self.client = client
        self.place = place
        self.prefix = place.prefix
        self.generation = place.generations[0]
        self.owner_key = f"{self.prefix}owner"
        self._checkpointed = f"{self.prefix}checkpointed"
        self.trusted_key = f"{self.prefix}trusted{self.generation}"
        self._trusted: dict[str, int] | None = None
        self._orders_rows: bool | None = None
        self._options = options
        # Jobs spread differently.
        self._cells = f"{self.prefix}{{{zlib.crc32(self.prefix.encode()):x}-"
        add = functools.partial(self.note, if_absent=True)
        self.fields = Numbering(client, f"{self.prefix}fields/", add)
        self.field_sets = Numbering(client, f"{self.prefix}field-sets/", add)

    def key(self, index: int, generation: str, field: str) -> str:
        return f"{self._cells}{index // _GROUP}}}/{index}{generation}/{field}"

    def keys(self, field: str, indexes: Iterable[int]) -> list[str]:
        return [self.key(index, self.generation, field) for index in indexes]

    def cell_of(self, key: str) -> Cell:
        return Cell.parse(key.removeprefix(self._cells).split("/", 1)[1])

    def scan(self) -> Iterator[ObjectInfo]:
        return scan(self.client, self._cells, whole=True)

    def rows(self) -> list[ObjectInfo]:
        """Those that a read would find. Another generation's may lie behind one."""
        cells = ((self.cell_of(info.key), info) for info in self.scan())
        newest = {
            (cell.sample, cell.field): info
            for cell, info in sorted(cells, key=lambda each: each[0].generation)
            if cell.generation in self.place.generations
        }
        return [*newest.values()]

    def orders_rows(self) -> bool:
        """Whether a sample's versions tell which row landed first: not if groups are off."""
        if self._orders_rows is None:
            views = [node["cluster"] for node in self.client.stats() if "cluster" in node]
            self._orders_rows = all(view.get("groups", True) for view in views)
        return self._orders_rows

    def trusts(self, key: str, version: int) -> bool:
        """Whether that row is its sample's own, whichever put the controller has recorded."""
        if self.cell_of(key).generation == self.generation:
            return True
        if self._trusted is None:
            self._trusted = json.loads(self.client.get(self.trusted_key) or "{}")
        return self._trusted.get(key.removeprefix(self.prefix)) == version

    def new_stamp(self, fields: Collection[str], put: int | None = None) -> Stamp:
        """For a put. It gives each field its number, without which no clear would find it."""
        for field in fields:
            self.fields.number_of(field)
        number = self.field_sets.number_of(json.dumps(sorted(fields)))
        return Stamp(new_put_id() if put is None else put, number + 1)

    def row(self, key: str, stamp: Stamp, version: int) -> Row:
        text = self.field_sets.text_of(stamp.field_set - 1) if stamp.field_set else "[]"
        if text is None:
            raise Unavailable(f"the record of the fields that were put with {key} is gone")
        order = version if self.orders_rows() else None
        return Row(self.cell_of(key).field, stamp.put, frozenset(json.loads(text)), order)

    def put(self, cells: Iterable[tuple[str, Any]]) -> list[Any]:
        """Gives the versions."""
        return self.client.put_many(cells, **self._options)

    def note(self, key: str, text: str, **changes: Any) -> None:
        """Stores a record that outlasts the samples' `ttl`."""
        options: dict[str, Any] = {**self._options, "ttl": None, **changes}
        self.client.put(key, text.encode(), **options)

    def clear(self, indexes: list[int]) -> None:
        """TransferQueue names only the fields that the samples share, so this tries them all."""
        fields = self.fields.all()
        for generation in reversed(self.place.generations):  # No older row may show through.
            self.client.remove_many(
                [self.key(index, generation, field) for field in fields for index in indexes]
            )

    def keep_for_checkpoint(self) -> str:
        """Gives the key that keeps the samples."""
        key = f"{self._checkpointed}/{uuid.uuid4().hex[:8]}"
        self.note(key, "")
        return key

    def leave(self) -> None:
        if any(scan(self.client, self._checkpointed, whole=True)):
            _log.warning("The samples under %s stay, as a checkpoint refers to them", self.prefix)
        else:
            self.client.remove_prefix(self.prefix)


class Job:
    """One process's knowledge of its job's namespace."""

    def __init__(self, client: Client, prefix: str, name: str, options: dict[str, Any]) -> None:
        # Braces in the prefix would make one group of the whole job.
        self.prefix = f"{prefix}/{name}".replace("{", "%7B").replace("}", "%7D")
        self._client = client
        self._options = options
        self._home_key = f"{self.prefix}.home"
        self.saving_key = f"{self.prefix}.saving"
        self._putting = f"{self.prefix}.putting/"
        self._first = Place(f"{self.prefix}/")
        self._namespace = self.at(self._first)

    def at(self, place: Place) -> Namespace:
        return Namespace(self._client, place, self._options)

    def namespace(self) -> Namespace:
        """Any process of the job may have loaded a checkpoint since this one last asked."""
        namespace, is_ours = self.look_up()
        if namespace.place.is_loading:
            raise Unavailable("a checkpoint is being loaded, or its load was cut short")
        if not is_ours:
            raise InvalidArgument(f"a job restarted from a checkpoint has taken {namespace.prefix}")
        return namespace

    def announce(self, put: int, seconds: float) -> None:
        """Has saves wait for the rest of a put, for that long if its writer dies."""
        self._namespace.note(f"{self._putting}{put:x}", "", ttl=seconds)

    def withdraw(self, put: int) -> None:
        """It needs no room, so it works for a put that was refused."""
        with contextlib.suppress(Error):
            self._client.remove(f"{self._putting}{put:x}")

    def announced(self) -> set[int]:
        keys = (info.key for info in scan(self._client, self._putting, whole=True))
        return {int(key.removeprefix(self._putting), 16) for key in keys}

    def move_to(self, place: Place) -> None:
        """This changes no row in either place."""
        self.at(place).note(self._home_key, json.dumps(place))

    def take(self, namespace: Namespace) -> None:
        """From now on, the calls of any other job that had it fail."""
        namespace.note(namespace.owner_key, self._home_key)

    def end(self) -> None:
        namespace, is_ours = self.look_up()
        if is_ours:
            namespace.leave()
        self._client.remove(self._home_key)

    def look_up(self) -> tuple[Namespace, bool]:
        """The job's namespace, and whether the job still has it."""
        while True:
            known = self._namespace
            home, owner = self._client.get_many([self._home_key, known.owner_key])
            prefix, generations, is_loading = json.loads(home) if home else known.place
            if (place := Place(prefix, tuple(generations), is_loading)) == known.place:
                is_first = owner is None and prefix == self._first.prefix
                return known, is_first or owner == self._home_key.encode()
            self._namespace = self.at(place)
