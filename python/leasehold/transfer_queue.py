"""A storage backend for TransferQueue. Importing this module registers it as "Leasehold".

Each field of each sample is one kept object, under a prefix that names the job, so jobs can share a
cluster. Nothing is evicted: a sample stays until TransferQueue clears it.
"""

import asyncio
import functools
import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import torch
from tensordict import TensorDict
from transfer_queue.client import AsyncTransferQueueClient
from transfer_queue.metadata import BatchMeta, extract_field_schema
from transfer_queue.storage.bootstrap import StorageBootstrapProvider
from transfer_queue.storage.managers.base import StorageManager, StorageManagerFactory

from leasehold import _checkpoints, _columns, _rows, aio
from leasehold._errors import Full, InvalidArgument
from leasehold._native import Client
from leasehold._samples import Job, Namespace
from leasehold._stamps import new_put_id

__all__ = ["LeaseholdStorageManager"]

_BACKEND = "Leasehold"
_CLIENT_SETTINGS = ("addresses", "transport", "timeout", "secret_file")
_SETTINGS = (*_CLIENT_SETTINGS, "prefix", "wait", "ttl")
_WRITE_TIME = 10.0  # What a call allows another's put of its sample, beyond its wait for room.
_LONGEST_PUT = 3600.0
_POLL_SECONDS = 0.1
_COPY_FILE = "leasehold_samples.zip"
_VERSIONS_SUFFIX = ".leasehold.json"  # Beside the file of the controller's state.


class _Importer:
    """Travels to every worker inside the configuration.

    Unpickling it imports this module, so a worker needs only a plain `tq.init()`.
    """


# Jobs that a process has started, by controller and process id, until `tq.init()` makes its client.
_started: set[tuple[str, int]] = set()


def _check(settings: Any) -> None:
    if unknown := sorted(set(settings) - {*_SETTINGS, "importer"}):
        raise InvalidArgument(f"backend.{_BACKEND} has no setting {unknown}; it has {_SETTINGS}")
    if "addresses" not in settings:
        raise InvalidArgument(f"backend.{_BACKEND}.addresses must be HOST:PORT[,HOST:PORT...]")


def _start_job(conf: Any) -> _Importer:
    _check(conf.backend.get(_BACKEND) or {})
    conf.backend[_BACKEND]["importer"] = importer = _Importer()
    _started.add((conf.controller.zmq_info.id, os.getpid()))
    return importer


class LeaseholdStorageManager(StorageManager):  # type: ignore[misc]
    """TransferQueue makes one of these for each client."""

    _ends_job_in: int | None = None

    def __init__(self, controller_info: Any, config: Any, zmq_context: Any = None) -> None:
        _check(config)
        self._client = Client(**{name: config[name] for name in _CLIENT_SETTINGS if name in config})
        self._wait = wait = config.get("wait", 60.0)
        self._patience = wait + _WRITE_TIME
        options = {"keep": True, "wait": wait, "ttl": config.get("ttl")}
        prefix = config.get("prefix", "transfer-queue")
        self._job = Job(self._client, prefix, controller_info.id, options)
        self._saving: _checkpoints.Save | None = None  # A checkpoint is saved in two calls.
        super().__init__(controller_info, config)
        if (started := (controller_info.id, os.getpid())) in _started:
            _started.remove(started)
            self._ends_job_in = os.getpid()

    async def put_data(
        self, data: TensorDict, metadata: BatchMeta, data_parser: Callable[[Any], Any] | None = None
    ) -> None:
        indexes = metadata.global_indexes
        if data.batch_size[0] != len(indexes):
            raise InvalidArgument(f"{data.batch_size[0]} samples were given for {len(indexes)}")
        if not indexes:
            return
        schema, columns = await aio.call(_columns_of, data, data_parser)
        put = new_put_id()
        await self._await_save()
        try:
            await self._write(columns, indexes, put)
        finally:
            if len(columns) > 1:
                await aio.call(self._job.withdraw, put)
        cells = dict.fromkeys(indexes, dict.fromkeys(schema, f"{put:x}"))
        for own in metadata._custom_backend_meta:  # The caller may read by it.
            own.update(cells[indexes[0]])
        await self.notify_data_update(metadata.partition_ids[0], indexes, schema, cells)

    async def get_data(self, metadata: BatchMeta) -> TensorDict:
        fields = metadata.field_names if metadata.size else []
        records = [
            {field: int(sample[field], 16) for field in fields if field in sample}
            for sample in metadata._custom_backend_meta
        ]
        columns = await aio.call(
            _rows.read, self._job, fields, metadata.global_indexes, records, wait=self._patience
        )
        return TensorDict(columns, batch_size=metadata.size)

    async def clear_data(self, metadata: BatchMeta) -> None:
        await self._await_save()
        await aio.call(lambda: self._job.namespace().clear(metadata.global_indexes))

    async def save_checkpoint(self, checkpoint_dir: str) -> None:
        path = Path(checkpoint_dir, _COPY_FILE)
        if (saving := self._saving) is None or saving.folder != path.parent:
            await aio.call(lambda: _checkpoints.save_copy_alone(self._job.namespace(), path))
            return
        self._saving = None
        try:
            await aio.call(saving.write_copy, path)
        finally:
            await aio.call(saving.end)

    async def load_checkpoint(self, checkpoint_dir: str) -> None:
        """The samples are loaded with the controller's file beside them, so both or neither are."""
        Path(checkpoint_dir, _COPY_FILE).stat()

    def close(self) -> None:
        """For the client of the `tq.init()` that started the job, this removes its samples."""
        super().close()
        if self._saving is not None:
            self._saving.end_pause()
        if self._ends_job_in == os.getpid():
            self._ends_job_in = None
            self._job.end()

    async def _await_save(self) -> bool:
        """Waits while any process saves a checkpoint, and says whether one did."""
        before: Namespace | None = None
        while await aio.call(self._client.contains, self._job.saving_key):
            if before is None:
                before = await aio.call(self._job.namespace)
            await asyncio.sleep(_POLL_SECONDS)
        if before and before.place != (await aio.call(self._job.namespace)).place:
            raise InvalidArgument(f"a checkpoint was loaded during a write to {before.prefix}")
        return before is not None

    async def _write(self, columns: dict[str, Any], indexes: list[int], put: int) -> None:
        def attempt(wait: float) -> None:
            if len(columns) > 1:
                self._job.announce(put, min(2 * wait, _LONGEST_PUT))
            _rows.write(self._job, columns, indexes, wait, put)

        while True:
            try:
                # A call with a `wait` takes none of the threads that clears need to make room.
                return await aio.call(attempt, wait=self._patience)
            except Full:
                if not await self._await_save():  # Otherwise the clears were held off.
                    raise

    async def _around_save(self, save: Callable[[], Awaitable[None]], versions: Path) -> None:
        if self._saving is not None:  # Its folder may have been made anew for this one.
            await aio.call(self._saving.end_pause)
        self._saving = None
        saving = await aio.call(_checkpoints.Save, self._job, versions.parent, wait=self._wait)
        try:
            saving.begin()
            await save()
            await aio.call(saving.write_versions, versions)
        except BaseException:
            await aio.call(saving.end)
            raise
        self._saving = saving

    async def _around_load(self, load: Callable[[], Awaitable[None]], versions: Path) -> None:
        move = await aio.call(
            _checkpoints.Load, self._job, versions, versions.with_name(_COPY_FILE)
        )
        try:
            await aio.call(move.begin)
        except BaseException:
            await aio.call(move.undo)
            raise
        try:
            await load()
        except BaseException as error:
            # TransferQueue wraps the controller's own refusal, and a lost answer, in one error.
            was_refused = isinstance(error.__cause__, RuntimeError)
            await aio.call(move.undo if was_refused else move.discard)
            raise
        await aio.call(move.finish)


def _wrap(
    method: Callable[..., Awaitable[None]], around: Callable[..., Awaitable[None]]
) -> Callable[..., Awaitable[None]]:
    """A checkpoint with `include_storage=False` calls no backend, so the client must be wrapped."""

    @functools.wraps(method)
    async def wrapped(self: Any, path: str, **options: Any) -> None:
        call = functools.partial(method, self, path, **options)
        manager = getattr(self, "storage_manager", None)
        if isinstance(manager, LeaseholdStorageManager):
            await around(manager, call, Path(f"{path}{_VERSIONS_SUFFIX}"))
        else:
            await call()

    return wrapped


def _columns_of(
    data: TensorDict, parser: Callable[[Any], Any] | None
) -> tuple[dict[str, Any], dict[str, Any]]:
    """The schema, and the columns."""
    schema = _schema(data)
    columns = {field: _columns.column_of(data, field) for field in schema}
    return schema, columns if parser is None else _parse(parser, columns)


def _parse(parser: Callable[[Any], Any], columns: dict[str, Any]) -> dict[str, Any]:
    """A parser changes its input in place, so it gets a copy, as in the built-in backend."""
    inputs = {field: [*c.unbind()] if _is_nested(c) else c for field, c in columns.items()}
    parsed = parser(_columns.copy(inputs))
    if not isinstance(parsed, dict) or set(parsed) != set(columns):
        raise InvalidArgument("data_parser must return a dict with the fields that it was given")
    return parsed


def _is_nested(column: Any) -> bool:
    return isinstance(column, torch.Tensor) and bool(column.is_nested)


def _schema(data: TensorDict) -> dict[str, Any]:
    """What `extract_field_schema` gives, without making a tensor of each nested row, twice."""
    nested = {field: column for field, column in data.items() if _is_nested(column)}
    schema: dict[str, Any] = extract_field_schema(data.exclude(*nested))
    for field, column in nested.items():
        shapes = _columns.row_shapes(column)
        schema[field] = {
            "dtype": column.dtype,
            "shape": torch.Size(shapes[0]),
            "is_nested": True,
            "is_non_tensor": False,
            "per_sample_shapes": shapes,
        }
    return {field: schema[field] for field in data.keys()}  # noqa: SIM118


StorageBootstrapProvider.register_provider(_BACKEND)(_start_job)
StorageManagerFactory.register(_BACKEND)(LeaseholdStorageManager)
AsyncTransferQueueClient.async_save_controller_checkpoint = _wrap(
    AsyncTransferQueueClient.async_save_controller_checkpoint,
    LeaseholdStorageManager._around_save,
)
AsyncTransferQueueClient.async_load_controller_checkpoint = _wrap(
    AsyncTransferQueueClient.async_load_controller_checkpoint,
    LeaseholdStorageManager._around_load,
)
