"""Where a TransferQueue job keeps its samples.

A job starts in a namespace named after its controller. A checkpoint moves it to a new one that has
the checkpoint's copy, or else to that of the job that saved it.

    PREFIX/JOB.saving/.record/             a checkpoint is being saved, so no row may be removed
    PREFIX/JOB.entered/.record/NAMESPACE   the job has had this namespace too
    NAMESPACE/@PUT/NAME{TAG}               a row: one field of one sample, as one put wrote it
    NAMESPACE/@PUT/INDEX/NAME{TAG}         a row of a put that stores them by sample
    NAMESPACE/@/NAME{TAG}                  a row from a checkpoint's copy
    NAMESPACE/{GROUP}/INDEX@PUT/FIELD      a row that an earlier release stored
    NAMESPACE/.record/taken                some job has taken these samples over
    NAMESPACE/.record/owner/PREFIX/JOB     that job
    NAMESPACE/checkpointed/.record/ID      a checkpoint needs these samples to outlive the job

Nodes let a key with `/.record/` into a job that is at its limit. These are empty, so they also fit
a full node.
"""

import contextlib
import logging
import time
import uuid
import zlib
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from leasehold import aio
from leasehold._errors import Error, InvalidArgument, Unauthorized
from leasehold._listing import ObjectInfo, scan
from leasehold._native import Client, _OverwriteRoom
from leasehold._own_steps import own_steps

_GROUP = 8  # Of neighbouring samples, in an earlier release's keys.
_KEYS_AT_ONCE = 1 << 14
_CLOCKS_DIFFER_BY = 10.0  # In seconds, at most, between the controller and a worker.
_BRACES = str.maketrans({"{": "%7B", "}": "%7D"})

_log = logging.getLogger("leasehold.transfer_queue")

# For each sample's index, the place of each field: @PUT/NAME{TAG}, @PUT@/NAME{TAG} or @PUT, for the
# three forms of key. A copy has only the put.
Rows = dict[int, dict[str, str]]


# Puts whose writers may have died. Their rows go, but for those stored by sample for these indexes.
Sweeps = dict[str, list[int]]
Removal = tuple[Rows, Sweeps]  # With rows that are no sample's.


# A sample's index, a place and a field. The garbage collector would follow a NamedTuple.
Cell = tuple[int, str, str]


def parse_cell(name: str) -> Cell:
    sample, field = name.split("/", 1)
    index, at, put = sample.partition("@")
    return int(index), at + put, field


def in_a_copy(cell: Cell) -> Cell:
    """A copy knows a row by its put, wherever it was."""
    return cell[0], put_of(cell[1]), cell[2]


def put_of(place: str) -> str:
    return place.partition("/")[0].removesuffix("@")


def dated(put: str) -> str:
    return f"{put}-{int(time.time()):x}"


def may_have_expired(place: str, ttl: float | None, restored_at: float = 0) -> bool:
    """An earlier release's puts have no date. A load starts the `ttl` again."""
    began = max(int(put_of(place).partition("-")[2] or "0", 16), restored_at)
    return ttl is not None and time.time() + _CLOCKS_DIFFER_BY >= began + ttl


def group_of(index: int) -> int:
    return index // _GROUP


def cells(rows: Rows) -> Iterator[Cell]:
    return ((index, at, field) for index, own in rows.items() for field, at in own.items())


class Namespace:
    """The samples in one place."""

    def __init__(
        self, client: Client, prefix: str, options: dict[str, Any], copies: int | None = None
    ) -> None:
        self._copies = copies  # Of rows. Records have the cluster's number.
        self.client = client
        self.prefix = prefix
        self.taken_key = f"{prefix}.record/taken"
        self.owners = f"{prefix}.record/owner/"
        self._checkpointed = f"{prefix}checkpointed"
        self._options = options
        self._spread = f"{zlib.crc32(prefix.encode()):x}-"  # Jobs spread differently.
        self._cells = f"{prefix}{{{self._spread}"

    def key(self, index: int, place: str, field: str) -> str:
        if "/" in place:
            return self.prefix + place[place.rfind("@", 0, place.index("/")) :]
        return f"{self._cells}{group_of(index)}}}/{index}{place}/{field}"

    def keys(self, rows: Rows) -> list[str]:
        """In the order of `cells`. A call of `key` for each row would take twice as long."""
        return [
            self.prefix + at if "/" in at and "@/" not in at else self.key(index, at, field)
            for index, own in rows.items()
            for field, at in own.items()
        ]

    def tag_of(self, index: int, place: str = "") -> str:
        """A key with this tag lies on the same nodes as that row."""
        _, brace, tag = place.partition("{")
        return brace + tag if brace else f"{{{self._spread}{group_of(index)}}}"

    def scan(self) -> dict[Cell, ObjectInfo]:
        """The rows whose keys name their samples."""
        return {
            parse_cell(info.key.removeprefix(self._cells).split("/", 1)[1]): info
            for info in scan(self.client, self._cells, whole=True)
        }

    def scan_puts(self) -> dict[str, str]:
        """The put of every row, by its key."""
        placed = (info.key for info in scan(self.client, f"{self.prefix}@", whole=True))
        puts = {key: put_of(key.removeprefix(self.prefix)) for key in placed}
        return puts | {info.key: put for (_, put, _), info in self.scan().items()}

    def missing(self, rows: Rows) -> set[Cell]:
        found = [
            each
            for own in _few(self.keys(rows))
            for each in _unless_lost(self.client.contains_many(own, return_exceptions=True))
        ]
        if all(found):
            return set()
        return {cell for cell, is_there in zip(cells(rows), found, strict=True) if not is_there}

    def sizes(self, keys: Sequence[str]) -> list[int | None]:
        sizes: list[int | None] = []
        for own in _few(keys):
            leases = self.client.lease_many(own, return_exceptions=True)
            try:
                sizes += [None if each is None else each.size for each in _unless_lost(leases)]
            finally:
                self.client.release_many(leases)
        return sizes

    async def place(self, put: str, rows: Sequence[Any], wait: float) -> list[Any]:
        """Stores them under @PUT or @PUT/INDEX. Gives each one's key, or its error."""
        call, keys = self._place(aio.AsyncClient._over(self.client), put, rows, wait)
        return _outcomes(await call, keys)

    def place_now(self, put: str, rows: Sequence[Any], wait: float) -> list[Any]:
        """`place`, which blocks."""
        return _outcomes(*self._place(self.client, put, rows, wait))

    def _place(
        self, client: Any, put: str, rows: Sequence[Any], wait: float
    ) -> tuple[Any, list[str]]:
        """What the client gives, and the keys if they were not its to choose."""
        options, under = self._options | {"wait": wait}, f"{self.prefix}{put}/"
        if "{" not in under and "}" not in under:
            options["copies"] = self._copies
            return client.put_many_under(under, rows, return_exceptions=True, **options), []
        name = uuid.uuid4().hex
        keys = [f"{under}{name}.{number}" for number in range(len(rows))]
        return client.put_many(
            zip(keys, rows, strict=True), return_exceptions=True, **options
        ), keys

    def restore(self, rows: dict[Cell, Any]) -> Iterator[tuple[Cell, str]]:
        """Stores rows of a copy, and gives each one's place."""
        outcomes = self.place_now("@", [*rows.values()], self._options["wait"])
        for cell, outcome in zip(rows, outcomes, strict=True):
            if isinstance(outcome, Error):
                raise outcome
            yield cell, cell[1] + outcome.removeprefix(self.prefix)

    def put(
        self, rows: Iterable[tuple[str, Any]], room: _OverwriteRoom | None = None, **options: Any
    ) -> None:
        if room is None:
            self.client.put_many(rows, **self._options | options)
        else:
            room.put_many(rows, options["wait"])

    def room_for(self, put: str) -> _OverwriteRoom:
        return _OverwriteRoom(self.client, f"{self.prefix}.room/{put}/", self._options["ttl"])

    def remove(self, keys: Sequence[str]) -> None:
        for own in _few(keys):
            self.client.remove_many(own)

    def sweep(self, put: str, spared: list[int]) -> None:
        under = f"{self.prefix}{put}/"
        if not spared:
            self.client.remove_prefix(under)
            return
        folders = {f"{under}{index}" for index in spared}
        keys = (info.key for info in scan(self.client, under, whole=True))
        self.remove([key for key in keys if key.rpartition("/")[0] not in folders])

    @property
    def has_ttl(self) -> bool:
        return self._options.get("ttl") is not None

    def note(self, key: str, text: str) -> None:
        """Stores a record that outlasts the samples' `ttl`."""
        options: dict[str, Any] = {**self._options, "ttl": None}
        self.client.put(key, text.encode(), **options)

    def keep_for_checkpoint(self) -> str:
        """Gives the key that keeps the samples."""
        key = f"{self._checkpointed}/.record/{uuid.uuid4().hex[:8]}"
        self.note(key, "")
        return key

    def is_checkpointed(self) -> bool:
        return any(scan(self.client, self._checkpointed, whole=True))


def _unless_lost(results: list[Any]) -> list[Any]:
    """A row whose only copy is lost is as good as missing. Any other error is raised."""
    for each in results:
        if isinstance(each, Error) and each.reason != "lost":
            raise each
    return [None if isinstance(each, Error) else each for each in results]


def _outcomes(results: list[Any], keys: list[str]) -> list[Any]:
    if not keys:
        return results
    return [each if isinstance(each, Error) else k for each, k in zip(results, keys, strict=True)]


def _few(keys: Sequence[str]) -> Iterator[Sequence[str]]:
    return (keys[at : at + _KEYS_AT_ONCE] for at in range(0, len(keys), _KEYS_AT_ONCE))


def job_with_braces(client: Client, prefix: str) -> str:
    """If the prefix has braces, the cluster's job that it lies in. Otherwise it is empty."""
    jobs = client.jobs() if prefix.translate(_BRACES) != prefix else {}
    return next((job for job in jobs if prefix.startswith(job)), "")


def _with_fewest_braces(client: Client, prefix: str, job: str) -> str:
    """Braces would make one group of all samples. But without its own, they would leave `job`."""
    if not job and (escaped := prefix.translate(_BRACES)) != prefix:
        with own_steps():
            try:
                client.contains(escaped)
            except Unauthorized:
                job = job_with_braces(client, prefix)
    return job + prefix.removeprefix(job).translate(_BRACES)


def _taken(namespace: Namespace) -> InvalidArgument:
    return InvalidArgument(f"a job restarted from a checkpoint has taken {namespace.prefix}")


class Job:
    """The namespaces of one job. Its ledger says which of them it is in."""

    def __init__(
        self,
        client: Client,
        prefix: str,
        name: str,
        options: dict[str, Any],
        within: str = "",
        copies: int | None = None,
    ) -> None:
        self._prefix = _with_fewest_braces(client, f"{prefix}/{name}", within)
        if copies is not None and self._prefix.translate(_BRACES) != self._prefix:
            raise InvalidArgument("copies cannot be set in a job whose prefix has braces")
        self._copies = copies
        self._client = client
        self._options = options
        self._entered = f"{self._prefix}.entered/.record/"
        self.saving_key = f"{self._prefix}.saving/.record/"

    def at(self, prefix: str | None, **options: Any) -> Namespace:
        return Namespace(
            self._client, prefix or f"{self._prefix}/", self._options | options, self._copies
        )

    def enter(self, prefix: str | None = None) -> Namespace:
        """That namespace or a new one, which the job's end will then see to."""
        namespace = self.at(prefix or f"{self._prefix}-{uuid.uuid4().hex[:8]}/")
        if prefix:  # Its secret may not reach there, and it could then never leave.
            self._client.contains(namespace.taken_key)
        namespace.note(self._entered + namespace.prefix, "")
        return namespace

    def _has_made(self, namespace: Namespace) -> bool:
        return namespace.prefix.startswith(self._prefix)

    def _has_always_had(self, namespace: Namespace) -> bool:
        return self._has_made(namespace) and not self._client.contains(namespace.taken_key)

    def owns(self, namespace: Namespace) -> bool:
        own_key = namespace.owners + self._prefix
        return self._has_always_had(namespace) or self._client.contains(own_key)

    def check_owns(self, namespace: Namespace) -> None:
        if not self.owns(namespace):
            raise _taken(namespace)

    async def await_check_owns(self, namespace: Namespace) -> None:
        """`check_owns`, with no thread."""
        contains = aio.AsyncClient._over(self._client).contains
        if self._has_made(namespace) and not await contains(namespace.taken_key):
            return
        if not await contains(namespace.owners + self._prefix):
            raise _taken(namespace)

    def take(self, namespace: Namespace) -> None:
        """From now on, the calls of any other job that had it fail."""
        if self._has_always_had(namespace):
            return
        namespace.note(namespace.owners + self._prefix, "")
        namespace.note(namespace.taken_key, "")
        owners = {info.key for info in scan(self._client, namespace.owners, whole=True)}
        self._client.remove_many([*owners - {namespace.owners + self._prefix}])

    def leave(self, namespace: Namespace) -> None:
        if self.owns(namespace):
            if namespace.is_checkpointed():
                stay = "The samples under %s stay, as a checkpoint refers to them"
                _log.warning(stay, namespace.prefix)
            else:
                self._client.remove_prefix(namespace.prefix)
        self._client.remove(self._entered + namespace.prefix)

    def end(self) -> None:
        entered = scan(self._client, self._entered, whole=True)
        prefixes = {f"{self._prefix}/", *(e.key.removeprefix(self._entered) for e in entered)}
        with contextlib.ExitStack() as each:  # One that fails does not stop the others.
            for prefix in prefixes:
                each.callback(self.leave, self.at(prefix))
