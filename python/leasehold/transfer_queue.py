"""A storage backend for TransferQueue. Importing this module registers it as "Leasehold".

Each field of each sample is one kept object, under a prefix that names the job, so jobs can share a
cluster. Nothing is evicted: a sample stays until TransferQueue clears it.
"""

import functools
import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import ray
import torch
from tensordict import TensorDict
from transfer_queue.client import AsyncTransferQueueClient
from transfer_queue.metadata import BatchMeta, extract_field_schema
from transfer_queue.storage.bootstrap import StorageBootstrapProvider
from transfer_queue.storage.managers.base import StorageManager, StorageManagerFactory

from leasehold import _checkpoints, _columns, _ledger_service, aio
from leasehold._errors import Error, InvalidArgument
from leasehold._ledger_link import LedgerLink, samples_of
from leasehold._native import Client
from leasehold._rows import Samples
from leasehold._samples import Job

__all__ = ["LeaseholdStorageManager", "attach"]

_BACKEND = "Leasehold"
_CLIENT_SETTINGS = ("addresses", "transport", "timeout", "secret_file")
_SETTINGS = (*_CLIENT_SETTINGS, "prefix", "wait", "ttl")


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


def attach(controller: Any) -> Any:
    """Prepares the actor of a controller for this backend, as `tq.init()` does for its own.

    Gives the `ZMQServerInfo` for its clients, which now has one more port.
    """
    return ray.get(controller.__ray_call__.remote(_ledger_service.attach))


def _start_job(conf: Any) -> _Importer:
    _check(conf.backend.get(_BACKEND) or {})
    controller = ray.get_actor("TransferQueueController", namespace="transfer_queue")
    conf.controller.zmq_info = attach(controller)
    conf.backend[_BACKEND]["importer"] = importer = _Importer()
    _started.add((conf.controller.zmq_info.id, os.getpid()))
    return importer


class LeaseholdStorageManager(StorageManager):  # type: ignore[misc]
    """TransferQueue makes one of these for each client."""

    _ends_job_in: int | None = None

    def __init__(self, controller_info: Any, config: Any, zmq_context: Any = None) -> None:
        _check(config)
        client = Client(**{name: config[name] for name in _CLIENT_SETTINGS if name in config})
        wait = config.get("wait", 60.0)
        options = {"keep": True, "wait": wait, "ttl": config.get("ttl")}
        self._job = Job(client, config.get("prefix", "transfer-queue"), controller_info.id, options)
        super().__init__(controller_info, config)
        self._ledger = LedgerLink(self.zmq_context, controller_info, self.storage_manager_id)
        self._samples = Samples(self._job, self._ledger, wait)
        self._saver = _checkpoints.Saver(self._job, self._ledger, wait)
        if (started := (controller_info.id, os.getpid())) in _started:
            _started.remove(started)
            self._ends_job_in = os.getpid()

    async def put_data(
        self, data: TensorDict, metadata: BatchMeta, data_parser: Callable[[Any], Any] | None = None
    ) -> None:
        if (given := data.batch_size[0]) != metadata.size:
            raise InvalidArgument(f"{given} samples were given for {metadata.size}")
        if given > 0:
            schema, columns = await aio.call(_columns_of, data, data_parser)
            await self._samples.put(samples_of(metadata), schema, columns)

    async def get_data(self, metadata: BatchMeta) -> TensorDict:
        fields = metadata.field_names if metadata.size else []
        columns = await self._samples.get(samples_of(metadata), fields)
        return TensorDict(columns, batch_size=metadata.size)

    async def clear_data(self, metadata: BatchMeta) -> None:
        await self._clear("clear", samples_of(metadata))

    async def save_checkpoint(self, checkpoint_dir: str) -> None:
        await self._saver.save_copy(Path(checkpoint_dir))

    async def load_checkpoint(self, checkpoint_dir: str) -> None:
        """The samples are loaded with the controller's file beside them, so both or neither are."""
        Path(checkpoint_dir, _checkpoints.COPY_FILE).stat()

    def close(self) -> None:
        """For the client of the `tq.init()` that started the job, this removes its samples."""
        if hasattr(self, "_saver"):
            self._ledger.close()
            self._saver.end_pause()
        super().close()
        if self._ends_job_in == os.getpid():
            self._ends_job_in = None
            self._job.end()

    async def _clear(self, how: str, what: Any) -> None:
        try:
            await self._samples.clear(how, what)
        except Error as error:  # As TransferQueue's own client reports it.
            raise RuntimeError(f"the clear failed: {error}") from error

    async def _clear_partition(self, partition_id: str) -> None:
        await self._clear("clear_partition", partition_id)

    async def _set_custom_meta(self, metadata: BatchMeta) -> None:
        await self._ledger.call("tag", samples_of(metadata), metadata.custom_meta)

    async def _save_controller(self, path: str) -> None:
        await self._saver.save_controller(os.fspath(path))

    async def _load_controller(self, path: str) -> None:
        await _checkpoints.load(self._job, self._ledger, os.fspath(path))


def _redirect(name: str, ours: Callable[..., Awaitable[None]]) -> None:
    """The client would send this call straight to the controller, past the backend's ledger."""
    theirs = getattr(AsyncTransferQueueClient, name)

    @functools.wraps(theirs)
    async def method(self: Any, *arguments: Any, **options: Any) -> None:
        manager = getattr(self, "storage_manager", None)
        if isinstance(manager, LeaseholdStorageManager):
            await ours(manager, *arguments, **options)
        else:
            await theirs(self, *arguments, **options)

    setattr(AsyncTransferQueueClient, name, method)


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
_redirect("async_clear_samples", LeaseholdStorageManager.clear_data)
_redirect("async_clear_partition", LeaseholdStorageManager._clear_partition)
_redirect("async_set_custom_meta", LeaseholdStorageManager._set_custom_meta)
_redirect("async_save_controller_checkpoint", LeaseholdStorageManager._save_controller)
_redirect("async_load_controller_checkpoint", LeaseholdStorageManager._load_controller)
