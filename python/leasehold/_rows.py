"""Writes and reads the rows of a TransferQueue job, so that a sample shows each put whole."""

import contextlib
import itertools
import random
import time
from collections.abc import Iterator
from typing import Any

from transfer_queue.storage.simple_storage import StorageKeyNotFoundError

from leasehold import _columns
from leasehold._errors import Error, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._samples import Job, Namespace
from leasehold._stamps import is_behind, is_torn

_READ_ATTEMPTS = 8
_FIRST_PAUSE, _LONGEST_PAUSE = 0.001, 0.2

# For each sample, the put that the controller has recorded for each field.
Records = list[dict[str, int]]


def write(
    job: Job, columns: dict[str, Any], indexes: list[int], wait: float, put: int | None = None
) -> int:
    """Gives the put's id, for the controller to record. `wait` bounds a contest of puts."""
    namespace = job.namespace()
    stamp = namespace.new_stamp(columns, put)
    samples: dict[int, dict[str, Any]] = {index: {} for index in indexes}
    for field, column in columns.items():
        if len(rows := _columns.split(column, stamp)) != len(indexes):
            raise InvalidArgument(f"{field!r} has {len(rows)} rows for {len(indexes)} samples")
        for index, key, row in zip(indexes, namespace.keys(field, indexes), rows, strict=True):
            samples[index][key] = row
    _put_whole(namespace, [*samples.values()], stamp.put, wait)
    now, is_ours = job.look_up()
    if not is_ours or now.place != namespace.place:
        # A load that is under way may fail yet, and these may have replaced the job's own rows.
        if not now.place.is_loading:
            with contextlib.suppress(Error):
                namespace.client.remove_many(itertools.chain(*samples.values()))
        raise InvalidArgument(f"a checkpoint was loaded during a put to {namespace.prefix}")
    return stamp.put


def _put_whole(namespace: Namespace, samples: list[dict[str, Any]], put: int, wait: float) -> None:
    """Two puts of one sample may each win some fields. The last to write then writes the rest."""
    deadline = time.monotonic() + wait
    cells = {key: row for sample in samples for key, row in sample.items()}
    versions = dict(zip(cells, namespace.put(cells.items()), strict=True))
    if len(cells) == len(samples):
        return
    for pause in _pauses():
        with contextlib.suppress(LeaseInvalid):
            if not (lost := _lost_rows(namespace, samples, put, versions)):
                return
            versions.update(zip(lost, namespace.put(lost.items()), strict=True))
            samples = [each for each in samples if any(key in lost for key in each)]
        if time.monotonic() > deadline:
            raise Unavailable(f"other puts keep replacing some fields beside {min(samples[0])}")
        time.sleep(pause)


def _lost_rows(
    namespace: Namespace, samples: list[dict[str, Any]], put: int, versions: dict[str, int]
) -> dict[str, Any]:
    """This put's rows for the keys that are behind another of its rows."""
    with Leased(namespace.client, [*itertools.chain(*samples)]) as leased:
        is_own = {key: lease.version == versions[key] for key, lease in leased.leases.items()}
        shared = [each for each in samples if {*map(is_own.get, each)} == {True, False}]
        keys = [*itertools.chain(*shared)]
        stamps = _columns.read_stamps(leased, keys)
    rows = {
        key: namespace.row(key, stamp, leased.leases[key].version)
        for key, stamp in zip(keys, stamps, strict=True)
    }
    return {
        key: sample[key]
        for sample in shared
        for key in sample
        if any(is_behind(rows[key], rows[own]) for own in sample if rows[own].put == put)
    }


def read(
    job: Job, fields: list[str], indexes: list[int], records: Records, wait: float
) -> dict[str, Any]:
    """Waits up to `wait` for a put that has replaced only some fields of a sample."""
    deadline, failures, pauses = time.monotonic() + wait, 0, _pauses()
    while failures < _READ_ATTEMPTS:
        namespace = job.namespace()
        try:
            columns, torn = _read_once(namespace, fields, indexes, records)
        except LeaseInvalid:
            failures += 1
            continue
        if torn is None:
            return columns
        if time.monotonic() > deadline:
            raise Unavailable(f"a put has replaced only some fields of sample {torn}; put it again")
        time.sleep(next(pauses))
    raise Unavailable(f"the samples could not be read in {_READ_ATTEMPTS} attempts")


def _read_once(
    namespace: Namespace, fields: list[str], indexes: list[int], records: Records
) -> tuple[dict[str, Any], int | None]:
    """Gives the columns, and the index of a sample that is torn."""
    generations = namespace.place.generations
    wanted = {
        field: [[namespace.key(index, each, field) for each in generations] for index in indexes]
        for field in fields
    }
    everything = [key for column in wanted.values() for keys in column for key in keys]
    with Leased(namespace.client, everything) as leased:
        keys = {field: [_newest(leased, each) for each in wanted[field]] for field in fields}
        columns, stamps = _columns.read(leased, keys)

    for at, (index, record) in enumerate(zip(indexes, records, strict=True)):
        rows = {field: (stamps[field][at], record.get(field)) for field in fields}
        if all(recorded == stamp.put for stamp, recorded in rows.values()):
            continue
        for field, (stamp, recorded) in rows.items():
            key = keys[field][at]
            if recorded not in (None, stamp.put) and not namespace.trusts(
                key, leased.leases[key].version
            ):
                raise StorageKeyNotFoundError(f"{key} is not the row of the checkpoint")
        found = [(keys[field][at], stamps[field][at]) for field in fields]
        if is_torn([namespace.row(key, s, leased.leases[key].version) for key, s in found]):
            return columns, index
    return columns, None


def _newest(leased: Leased, keys: list[str]) -> str:
    for key in keys:
        if key in leased.leases:
            return key
    raise StorageKeyNotFoundError(f"{keys[0]} is not stored")


def _pauses() -> Iterator[float]:
    longest = _FIRST_PAUSE
    while True:
        yield random.uniform(0, longest)
        longest = min(2 * longest, _LONGEST_PAUSE)
