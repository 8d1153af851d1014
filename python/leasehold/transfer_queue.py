"""A storage backend for TransferQueue. Importing this module registers it as "Leasehold".

Each field of each sample is one kept object, under a prefix that names the job, so jobs can share a
cluster. Nothing is evicted: a sample stays until TransferQueue clears it.
"""

import contextlib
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
from transfer_queue.storage.simple_storage import StorageKeyNotFoundError

from leasehold import _checkpoints, _columns, aio
from leasehold._errors import InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._native import Client
from leasehold._samples import Job

__all__ = ["LeaseholdStorageManager"]

_BACKEND = "Leasehold"
_CLIENT_SETTINGS = ("addresses", "transport", "timeout", "secret_file")
_SETTINGS = (*_CLIENT_SETTINGS, "prefix", "wait", "ttl")
_READ_ATTEMPTS = 8
_COPY_FILE = "leasehold_samples.zip"
_VERSIONS_SUFFIX = ".leasehold.json"  # Beside the file of the controller's state.


class _Importer:
    """Travels to every worker inside the configuration.

    Unpickling it imports this module, so a worker needs only a plain `tq.init()`.
    """


# The jobs that this process started, and so must clean up after: their controllers, and its id.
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
    """TransferQueue makes one of these in each process."""

    def __init__(self, controller_info: Any, config: Any, zmq_context: Any = None) -> None:
        _check(config)
        self._client = Client(**{name: config[name] for name in _CLIENT_SETTINGS if name in config})
        options = {"keep": True, "wait": config.get("wait", 60.0), "ttl": config.get("ttl")}
        prefix = config.get("prefix", "transfer-queue")
        self._job = Job(self._client, prefix, controller_info.id, options)
        # A checkpoint is saved and loaded in two calls. These tell the second of the first.
        self._newly_checkpointed = False
        self._loaded_copy = False
        super().__init__(controller_info, config)

    async def put_data(
        self, data: TensorDict, metadata: BatchMeta, data_parser: Callable[[Any], Any] | None = None
    ) -> None:
        indexes = metadata.global_indexes
        if data.batch_size[0] != len(indexes):
            raise InvalidArgument(f"{data.batch_size[0]} samples were given for {len(indexes)}")
        if not indexes:
            return
        schema = await aio.call(self._write, data, indexes, data_parser)
        await self.notify_data_update(metadata.partition_ids[0], indexes, schema)

    async def get_data(self, metadata: BatchMeta) -> TensorDict:
        fields = metadata.field_names if metadata.size else []
        columns = await aio.call(self._read, fields, metadata.global_indexes)
        return TensorDict(columns, batch_size=metadata.size)

    async def clear_data(self, metadata: BatchMeta) -> None:
        await aio.call(lambda: self._job.namespace().clear(metadata.global_indexes))

    async def save_checkpoint(self, checkpoint_dir: str) -> None:
        await aio.call(self._save_copy, Path(checkpoint_dir, _COPY_FILE))

    async def load_checkpoint(self, checkpoint_dir: str) -> None:
        await aio.call(_checkpoints.load_copy, self._job, Path(checkpoint_dir, _COPY_FILE))
        self._loaded_copy = True

    def close(self) -> None:
        """In the process that started the job, this also removes the job's samples."""
        super().close()
        controller = getattr(self, "controller_info", None)  # Unset if __init__ raised.
        if controller and (started := (controller.id, os.getpid())) in _started:
            _started.remove(started)
            self._job.end()

    def _write(
        self, data: TensorDict, indexes: list[int], parser: Callable[[Any], Any] | None
    ) -> dict[str, Any]:
        schema = _schema(data)
        columns = {field: _columns.column_of(data, field) for field in schema}
        if parser is not None:
            columns = _parse(parser, columns)
        namespace = self._job.namespace()
        cells: list[tuple[str, Any]] = []
        for field, column in columns.items():
            if len(rows := _columns.split(column)) != len(indexes):
                raise InvalidArgument(f"{field!r} has {len(rows)} rows for {len(indexes)} samples")
            cells += zip(namespace.keys(field, indexes), rows, strict=True)
        namespace.put(columns, cells)
        return schema

    def _read(self, fields: list[str], indexes: list[int]) -> dict[str, Any]:
        namespace = self._job.namespace()
        keys = {field: namespace.keys(field, indexes) for field in fields}
        wanted = [key for column in keys.values() for key in column]
        for _ in range(_READ_ATTEMPTS):
            with Leased(self._client, wanted) as leased, contextlib.suppress(LeaseInvalid):
                if leased.missing:
                    raise StorageKeyNotFoundError(f"{leased.missing[0]} is not stored")
                return _columns.read(leased, keys)
        raise Unavailable(f"the samples could not be read in {_READ_ATTEMPTS} attempts")

    def _save_copy(self, path: Path) -> None:
        namespace = self._job.namespace()
        if self._newly_checkpointed:  # This checkpoint does not need the samples to stay after all.
            self._client.remove(namespace.checkpointed_key)
            self._newly_checkpointed = False
        _checkpoints.save_copy(namespace, path)

    def _saved_controller(self, path: Path) -> None:
        namespace = self._job.namespace()
        _checkpoints.save_versions(namespace, path)
        self._newly_checkpointed = namespace.note(namespace.checkpointed_key, "", if_absent=True)

    def _loaded_controller(self, path: Path) -> None:
        if not self._loaded_copy:
            _checkpoints.load_versions(self._job, path)
        self._loaded_copy = False


def _follow(
    method: Callable[..., Awaitable[None]], hook: Callable[[LeaseholdStorageManager, Path], None]
) -> Callable[..., Awaitable[None]]:
    """A checkpoint with `include_storage=False` calls no backend, so the client must be wrapped."""

    @functools.wraps(method)
    async def followed(self: Any, path: str, **options: Any) -> None:
        await method(self, path, **options)
        manager = getattr(self, "storage_manager", None)
        if isinstance(manager, LeaseholdStorageManager):
            await aio.call(hook, manager, Path(f"{path}{_VERSIONS_SUFFIX}"))

    return followed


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
AsyncTransferQueueClient.async_save_controller_checkpoint = _follow(
    AsyncTransferQueueClient.async_save_controller_checkpoint,
    LeaseholdStorageManager._saved_controller,
)
AsyncTransferQueueClient.async_load_controller_checkpoint = _follow(
    AsyncTransferQueueClient.async_load_controller_checkpoint,
    LeaseholdStorageManager._loaded_controller,
)
