"""Says which rows are each sample's. It runs in TransferQueue's controller, and calls no node.

A row never changes, and its key begins with the put that wrote it. It counts from the moment that
it is recorded here. The ledger serves one call at a time, so a put, a clear, a save and a load each
take effect whole, and a row that lands late replaces nothing.

The controller gives an index to one sample after another. So each sample in a `BatchMeta` carries a
stamp, which names the sample itself and the generation. Each load of a checkpoint begins a new one.
"""

import copy
import dataclasses
import itertools
import logging
import pickle
import secrets
import time
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any

from transfer_queue.storage.simple_storage import StorageKeyNotFoundError
from transfer_queue.utils import serial_utils
from transfer_queue.utils.zmq_utils import ZMQRequestType

from leasehold._errors import InvalidArgument
from leasehold._samples import Removal, Rows, Sweeps, dated, put_of


class UnfitColumn(InvalidArgument, RuntimeError):
    """The controller cannot describe a column together with its partition's other samples."""


class Refused(RuntimeError):
    """The controller has answered with an error, as TransferQueue's own client reports it."""


class Swept(InvalidArgument):
    """A clear has removed all the rows of a put. It must store them again, by sample."""


# The controller has no use of its own for these.
REQUEST, ANSWER = ZMQRequestType.PUT_DATA, ZMQRequestType.PUT_DATA_RESPONSE
REFUSALS = {
    each.__name__: each
    for each in (InvalidArgument, StorageKeyNotFoundError, UnfitColumn, Refused, Swept)
}

STAMP = "_leasehold"  # Each way of cutting and joining a BatchMeta keeps such a name.
_SAMPLE = (
    "\0id"  # The key of a sample's id, beside its fields. A checkpoint may hold only str keys.
)
# It is there too, until a put or a tag takes effect. It counts the BatchMetas that may yet be put.
_UNWRITTEN = "\0unwritten"
_REMOVAL_SECONDS = 30.0  # After this, a caller that was to remove rows may have died.

_log = logging.getLogger("leasehold.transfer_queue")

TagChange = tuple[dict[str, Any], bool]  # Tags, and whether the sample keeps its others.
# A sample's index, partition and stamp. One with no stamp is whichever has that index now.
Named = tuple[int, str, str | None]
Record = dict[str, str]
Removals = dict[str, Removal]  # By id.


@dataclasses.dataclass(slots=True)
class _Put:
    """One that has begun, and may have stored rows.

    Its writer may have died, so the clear of a sample must remove that sample's rows. Unless their
    keys say which those are, it removes all.
    """

    indexes: set[int]  # Of its samples that have not been cleared.
    fields: frozenset[str]
    by_sample: bool
    is_swept: bool = False


class Ledger:
    def __init__(self, controller: Any) -> None:
        self._controller = controller
        self._latest: dict[str, tuple[int, list[int]]] = {}  # Of each link.
        self._begin_generation(None)

    def _begin_generation(self, namespace: str | None) -> None:
        self._namespace = namespace  # None for the one that the job started in.
        self._generation = f"@{secrets.token_hex(6)}"
        self._ids = (f"{self._generation}{number:x}" for number in itertools.count())
        # Rows that may be stored, and are no sample's: by the id of their put or their removal.
        self._writing: dict[str, _Put] = {}  # In the order that they were last answered.
        self._removing: dict[str, tuple[float, Removal]] = {}
        self._overtaken: set[str] = set()  # Puts, by a later change of some of their fields.
        self._turn = "", 0.0  # The put that may wait for room while it holds rows, and until when.

    def handle(self, request: Any) -> Any:
        for settled in request.body["settled"]:
            self._writing.pop(settled, None)
            self._removing.pop(settled, None)
        link, number, awaited = request.body["order"]
        latest = self._latest[link] = max(self._latest.get(link, (0, [])), (number, awaited))
        wanted = {*latest[1]}
        answers = [self._answer(own in wanted, *call) for own, *call in request.body["calls"]]
        return self._controller._make_response(request, ANSWER, {"answers": answers})

    def _answer(self, is_awaited: bool, method: str, arguments: list[Any]) -> tuple[Any, Any]:
        """The name of a refusal and its text, or None and the result."""
        try:
            if not is_awaited:  # It stayed queued on its socket, and a later call has overtaken it.
                raise InvalidArgument("the caller has given this call up")
            return None, getattr(self, method)(*arguments)
        except (InvalidArgument, StorageKeyNotFoundError) as error:
            return type(error).__name__, error.args[0]
        except Exception as error:
            _log.exception("Leasehold's %s failed", method)
            return Refused.__name__, f"the controller refused Leasehold's {method}: {error!r}"

    def stamp(self, meta: Any) -> Any:
        for index, partition, own in zip(
            meta.global_indexes, meta.partition_ids, meta._custom_backend_meta, strict=True
        ):
            own.clear()
            own[STAMP] = self._name(index, partition)[2]
            if _UNWRITTEN in (record := self._record(index, partition)):
                _count_writers(record, 1)
        return meta

    def _record(self, index: int, partition: str) -> Record:
        """The controller saves it in each checkpoint, and drops it when the sample is cleared."""
        owner = self._controller.partitions[partition]
        records: dict[int, Record] = owner.field_custom_backend_meta
        if index not in records:
            records[index] = {_SAMPLE: next(self._ids), _UNWRITTEN: ""}
        return records[index]

    def _find(self, index: int, partition: str, stamp: str | None) -> Record | None:
        if index not in self._controller.index_manager.partition_to_indexes.get(partition, ()):
            return None
        record = self._record(index, partition)
        return record if stamp is None or stamp.endswith(record[_SAMPLE]) else None

    def _need(self, sample: Named) -> Record:
        if (record := self._find(*sample)) is None:
            raise StorageKeyNotFoundError(f"the sample that had index {sample[0]} is gone")
        return record

    def _check_generation(self, ids: Iterable[str | None]) -> None:
        if not all(each is None or each.startswith(self._generation) for each in ids):
            raise InvalidArgument("a checkpoint was loaded after this call or its BatchMeta began")

    def place(self) -> tuple[str | None, str]:
        return self._namespace, self._generation

    def look_up(self, samples: list[Named], fields: list[str]) -> tuple[str | None, list[Any]]:
        """The namespace, and for each field the place of each sample's row."""
        records = [self._need(sample) for sample in samples]
        try:
            return self._namespace, [[record[field] for record in records] for field in fields]
        except KeyError as field:
            raise StorageKeyNotFoundError(f"some sample has no field {field}") from None

    def begin(
        self, samples: list[Named], fields: list[str], by_sample: bool = False
    ) -> tuple[str | None, str, bool]:
        """The namespace, the id of a new put, and whether it would replace any row."""
        self._check_generation(stamp for _, _, stamp in samples)
        records = [self._need(sample) for sample in samples]
        put = dated(next(self._ids))
        begun = _Put({sample[0] for sample in samples}, frozenset(fields), by_sample)
        self._writing[put] = begun
        return self._namespace, put, not all(map(begun.fields.isdisjoint, records))

    def replaced(self, samples: list[Named], fields: list[str]) -> Rows:
        """The rows that a put of these would replace."""
        records = {sample[0]: self._need(sample) for sample in samples}
        return {i: {f: each[f] for f in fields if f in each} for i, each in records.items()}

    def take_turn(self, put: str, seconds: float) -> bool:
        """Two puts that each held some rows could wait for each other's room."""
        holder, until = self._turn
        if holder != put and holder in self._writing and time.monotonic() < until:
            return False
        self._turn = put, time.monotonic() + seconds
        return True

    def commit(
        self,
        put: str,
        samples: list[Named],
        places: dict[str, list[str]],
        schema: dict[str, Any],
        tags: list[TagChange],
    ) -> Removals | None:
        """Gives rows to remove. The put counts as earlier than any clear that it overlapped.

        None asks for the call again. Its caller may have given it up, and made the later change.
        """
        self._check_generation([put])
        begun = self._writing.get(put)
        if begun and begun.is_swept and not begun.by_sample:
            begun.by_sample = True
            self._hand_over({}, {put: [*begun.indexes]})  # Some may have landed after the clear.
            raise Swept("some of the put's samples were cleared")
        if begun and put in self._overtaken:
            self._overtaken.remove(put)
            self._writing[put] = self._writing.pop(put)
            return None
        awaited = begun.indexes if begun else set()
        rows = [dict(zip(places, own, strict=True)) for own in zip(*places.values(), strict=True)]
        rows = rows or [{}] * len(samples)
        unused: Rows = {}
        positions: dict[str, dict[int, int]] = {}
        for at, (index, partition, stamp) in enumerate(samples):
            if index in awaited and self._find(index, partition, stamp):
                positions.setdefault(partition, {})[index] = at
            else:
                unused[index] = rows[at]
        for partition, own in positions.items():
            _check_fit(self._controller.partitions[partition], _of_samples(schema, own))
        for partition, own in positions.items():
            fields = _of_samples(schema, own)
            if not self._controller.update_production_status(partition, [*own], fields):
                raise RuntimeError("the put could not be recorded; see the controller's log")
            if tags:
                self._change_tags(partition, {index: tags[at] for index, at in own.items()})
            for index, at in own.items():
                record = self._record(index, partition)
                if replaced := {field: record[field] for field in schema if field in record}:
                    unused[index] = replaced
                record.update(rows[at])
                record.pop(_UNWRITTEN, None)
        self._overtake(awaited, schema, put)
        self._writing.pop(put, None)
        self._count("NOTIFY_DATA_UPDATE", len(samples))
        return self._hand_over(unused)

    def _overtake(self, indexes: set[int], fields: Collection[str], by: str | None = None) -> None:
        self._overtaken = {put for put in self._overtaken if put in self._writing}
        for put in itertools.takewhile(lambda each: each != by, self._writing):
            begun = self._writing[put]
            if not (begun.indexes.isdisjoint(indexes) or begun.fields.isdisjoint(fields)):
                self._overtaken.add(put)

    def identify(self, indexes: list[int]) -> list[Named]:
        """The samples that have these indexes now."""
        partitions = self._controller.index_manager.partition_to_indexes.items()
        found = {index: name for name, own in partitions for index in own.intersection(indexes)}
        if len(found) < len(indexes):
            raise StorageKeyNotFoundError("some of the samples have been cleared")
        return [self._name(index, found[index]) for index in indexes]

    def _find_keys(self, keys: list[str], name: str) -> list[Named]:
        """Those samples that exist."""
        partition = self._controller.partitions.get(name)
        indexes = partition.kv_retrieve_indexes(keys) if partition else []
        return [(index, name, None) for index in indexes if index is not None]

    def _name(self, index: int, partition: str) -> Named:
        return index, partition, self._generation + self._record(index, partition)[_SAMPLE]

    def tag(self, samples: list[Named], tags: list[TagChange]) -> None:
        self._check_generation(stamp for _, _, stamp in samples)
        for (index, partition, stamp), tag in zip(samples, tags, strict=True):
            if record := self._find(index, partition, stamp):
                self._change_tags(partition, {index: tag})
                record.pop(_UNWRITTEN, None)

    def hide_unwritten(self, listing: dict[str, dict[str, Any]]) -> None:
        """TransferQueue makes a key before its first put, whose writer may have died."""
        for name, tags in listing.items():
            partition = self._controller.partitions[name]
            for key, index in partition.keys_mapping.items():
                if _UNWRITTEN in partition.field_custom_backend_meta.get(index, ()):
                    tags.pop(key, None)

    def _change_tags(self, partition: str, changes: dict[int, TagChange]) -> None:
        old = self._controller.partitions[partition].custom_meta
        new = {i: old.get(i, {}) | tag if adds else tag for i, (tag, adds) in changes.items()}
        self._controller.set_custom_meta({partition: new})

    def clear(self, samples: list[Named]) -> tuple[str | None, Removals]:
        """The namespace, and rows to remove."""
        self._check_generation(stamp for _, _, stamp in samples)
        found = {sample[0]: sample[1] for sample in samples if self._find(*sample)}
        removals = self._release({index: self._record(index, found[index]) for index in found})
        # The controller's tables end at the last written sample, and past them it clears nothing.
        for partition, last in {name: index for index, name in sorted(found.items())}.items():
            self._controller.partitions[partition].ensure_samples_capacity(last + 1)
        self._controller.clear_meta([*found], [*found.values()])
        self._count("CLEAR_META", len(samples))
        return self._namespace, removals

    def withdraw(self, samples: list[Named]) -> tuple[str | None, Removals]:
        """Clears the samples that were made only for a put which has failed."""
        unwanted = []
        for index, partition, stamp in samples:
            if _UNWRITTEN not in (record := self._find(index, partition, stamp) or {}):
                continue
            has_key = index in self._controller.partitions[partition].revert_keys_mapping
            if not has_key or _count_writers(record, -1) <= 0:
                unwanted.append((index, partition, stamp))
        return self.clear(unwanted) if unwanted else (self._namespace, {})

    def clear_keys(
        self, keys: list[str], partition: str, fields: list[str] | None
    ) -> tuple[str | None, Removals]:
        samples = self._find_keys(keys, partition)
        return self.clear(samples) if fields is None else self.clear_fields(samples, fields)

    def clear_fields(self, samples: list[Named], fields: list[str]) -> tuple[str | None, Removals]:
        self._check_generation(stamp for _, _, stamp in samples)
        unused: Rows = {}
        found: dict[str, list[int]] = {}
        for index, partition, stamp in samples:
            if index not in unused and (record := self._find(index, partition, stamp)):
                unused[index] = {field: record.pop(field) for field in fields if field in record}
                found.setdefault(partition, []).append(index)
        for partition, indexes in found.items():
            self._controller.partitions[partition].clear_fields(indexes, fields)
        self._overtake({*unused}, fields)
        return self._namespace, self._hand_over(unused)

    def clear_unlinked(self, keys: list[str] | None) -> tuple[str | None, Removals, list[str]]:
        meta, cleared = self._controller.mark_unlinked_public_clearing(keys)
        return *self.clear(self.identify(meta.global_indexes)), cleared

    def clear_partition(self, name: str) -> tuple[str | None, Removals]:
        partition = self._controller.partitions.get(name)
        removals = self._release(partition.field_custom_backend_meta if partition else {})
        self._controller.clear_partition(name)
        return self._namespace, removals

    def _release(self, records: dict[int, Record]) -> Removals:
        """Their rows, those of their unfinished puts, and any that others have failed to remove."""
        rows = {index: _rows_in(record) for index, record in records.items()}
        removals = self._hand_over(rows, self._sweep({*records}))
        now = time.monotonic()
        for overdue in [each for each, (due, _) in self._removing.items() if due <= now]:
            removals |= self._hand_over(*self._removing.pop(overdue)[1])
        return removals

    def _sweep(self, cleared: set[int]) -> Sweeps:
        sweeps: Sweeps = {}
        for put, begun in [*self._writing.items()]:
            if begun.indexes.isdisjoint(cleared):
                continue
            begun.indexes -= cleared
            if begun.by_sample or not begun.is_swept or not begun.indexes:
                sweeps[put], begun.is_swept = [*begun.indexes], True
            if not begun.indexes:
                del self._writing[put]
        return sweeps

    def leftovers(self) -> Removals:
        """Rows that their callers have yet to remove, and may have failed to."""
        return {name: removal for name, (_, removal) in self._removing.items()}

    def _hand_over(self, rows: Rows, sweeps: Sweeps | None = None) -> Removals:
        if not rows and not sweeps:
            return {}
        name, removal = next(self._ids), (rows, sweeps or {})
        self._removing[name] = time.monotonic() + _REMOVAL_SECONDS, removal
        return {name: removal}

    def _count(self, operation: str, samples: int) -> None:
        if self._controller._metrics is not None:
            self._controller._metrics.record_samples(operation, samples)

    def rows(self) -> tuple[tuple[str | None, str], Rows]:
        return self.place(), _all_rows(self._controller.partitions)

    def save(self, path: str, generation: str) -> Rows:
        self._check_generation([generation])
        self._controller.save_checkpoint(path)
        return _all_rows(self._controller.partitions)

    def inspect(self, path: str) -> tuple[Rows, bool]:
        """What a controller's file records, and whether a release up to 0.3.0 made it."""
        partitions = pickle.loads(Path(path).read_bytes())["partitions"]
        records = (
            r for each in partitions.values() for r in each.field_custom_backend_meta.values()
        )
        return _all_rows(partitions), not any(_SAMPLE in record for record in records)

    def load(self, path: str, namespace: str, rows: Rows, is_old: bool) -> str:
        """Gives the new generation. `rows` has their places now."""
        before = self._controller.partitions, copy.copy(self._controller.index_manager)
        try:
            self._controller.load_checkpoint(path)
        except Exception:  # Its sampler may refuse, after the rest has been loaded.
            self._controller.partitions, self._controller.index_manager = before
            raise
        self._begin_generation(namespace)
        for partition in self._controller.partitions.values():
            records = partition.field_custom_backend_meta
            if is_old:
                records.clear()
                records.update({i: {_SAMPLE: next(self._ids)} for i in partition.global_indexes})
            for index in records.keys() & rows.keys():
                record = records[index]
                for field, place in rows[index].items():  # The file may have been replaced since.
                    if is_old or (field in record and put_of(record[field]) == put_of(place)):
                        record[field] = place
        return self._generation


def _count_writers(record: Record, change: int) -> int:
    count = int(record[_UNWRITTEN] or 0) + change
    record[_UNWRITTEN] = str(count)
    return count


def _rows_in(record: Record) -> dict[str, str]:
    rows = record.copy()
    rows.pop(_SAMPLE, None)
    rows.pop(_UNWRITTEN, None)
    return rows


def _all_rows(partitions: dict[str, Any]) -> Rows:
    return {
        index: _rows_in(partition.field_custom_backend_meta.get(index, {}))
        for partition in partitions.values()
        for index in partition.global_indexes
    }


def _of_samples(schema: dict[str, Any], positions: dict[int, int]) -> dict[str, Any]:
    """The schema as the controller takes it."""
    fields = dict(schema)
    for name, field in schema.items():
        if (shapes := field.get("per_sample_shapes")) is not None:
            by_index = {index: shapes[at] for index, at in positions.items()}
            fields[name] = field | {"per_sample_shapes": by_index}
    return fields


def _check_fit(partition: Any, schema: dict[str, Any]) -> None:
    """Tries each field on a copy. The controller would stop half way, with every field ready."""
    if hasattr(serial_utils, "decode_field_schema"):  # Since 0.2.
        schema = serial_utils.decode_field_schema(schema)
    for name in schema.keys() & partition.field_metadata.keys():
        trial = copy.copy(partition.field_metadata[name])
        trial.global_indexes, trial.per_sample_shapes = set(), {}
        try:
            trial.update(schema[name], [])
        except (AssertionError, ValueError) as error:
            why = str(error) or "it is nested, and they are not tensors"
            raise UnfitColumn(f"{name!r} is unlike its partition's other values: {why}") from None
