"""A storage backend for TransferQueue. Importing this module registers it as "Leasehold".

Each field of each sample is one kept, placed object, under a prefix that names the job, so jobs can
share a cluster. Nothing is evicted: a sample stays until TransferQueue clears it.
"""

import contextlib
import contextvars
import functools
import os
from collections.abc import Awaitable, Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import ray
import torch
import transfer_queue
from tensordict import NonTensorStack, TensorDict
from transfer_queue import interface
from transfer_queue.client import AsyncTransferQueueClient
from transfer_queue.metadata import BatchMeta
from transfer_queue.storage.bootstrap import StorageBootstrapProvider
from transfer_queue.storage.managers.base import StorageManager, StorageManagerFactory
from transfer_queue.utils import serial_utils

from leasehold import (
    _checkpoints,
    _columns,
    _dumps,
    _ledger_service,
    _settings,
    _shortcuts,
    _tags,
    aio,
)
from leasehold._errors import Error, InvalidArgument
from leasehold._ledger_link import LedgerLink, samples_of
from leasehold._native import Client
from leasehold._packing import Pack
from leasehold._rows import Samples
from leasehold._samples import Job, job_with_braces

__all__ = ["LeaseholdStorageManager", "attach"]


def _copies(value: Any) -> int:
    if isinstance(value, bool) or str(value) not in map(str, range(1, 256)):
        raise ValueError("a whole number from 1 to 255")
    return int(value)


_BACKEND = "Leasehold"
_SETTINGS = _settings.OF_A_CLIENT | {
    "copies": _copies,
    "pack": _settings.pack,
    "prefix": _settings.text,
    "wait": _settings.seconds,
    "ttl": _settings.positive_seconds,
}
_DEFAULTS = {"copies": None, "pack": "ints", "prefix": "transfer-queue", "wait": 60.0, "ttl": None}
_QUICK_SAMPLES, _QUICK_ELEMENTS = 16, 1 << 20  # A few milliseconds of the loop.


class _Importer:
    """Travels to every worker inside the configuration.

    Unpickling it imports this module, so a worker needs only a plain `tq.init()`.
    """

    job = ""  # See `job_with_braces`. It is looked up once, so that all workers agree.


# Jobs that a process has started, by controller and process id, until `tq.init()` makes its client.
_started: set[tuple[str, int]] = set()
# The client's put sends its tags after its fields. The ledger has recorded both by then.
_is_in_put = contextvars.ContextVar("leasehold_is_in_put", default=False)
# The put has made its own BatchMeta, so nobody can repeat it with that one.
_owns_meta = contextvars.ContextVar("leasehold_owns_meta", default=False)
_their_put = AsyncTransferQueueClient.async_put
_their_kv_clear = interface.async_kv_clear


def _read(given: Any) -> dict[str, Any]:
    if isinstance(given, Mapping):
        given = {name: given[name] for name in given if name != "importer"}
    return _DEFAULTS | _settings.read(f"backend.{_BACKEND}", given, _SETTINGS)


def _client_for(settings: dict[str, Any]) -> Client:
    return Client(**{name: settings[name] for name in settings.keys() & _settings.OF_A_CLIENT})


def attach(controller: Any) -> Any:
    """Prepares the actor of a controller for this backend, as `tq.init()` does for its own.

    Gives the `ZMQServerInfo` for its clients, which now has one more port.
    """
    return ray.get(controller.__ray_call__.remote(_ledger_service.attach))


def _start_job(conf: Any) -> _Importer:
    try:
        return _prepare_job(conf)
    except BaseException:
        interface.close()  # Every later `tq.init()` would wait for this controller's configuration.
        raise


def _prepare_job(conf: Any) -> _Importer:
    settings = _read(conf.backend.get(_BACKEND) or {})
    client = _client_for(settings)
    if conf.controller.get("backend", "python") != "python":
        raise InvalidArgument(f"the {_BACKEND} backend needs controller.backend to be python")
    conf.controller.zmq_info = attach(interface._TQ_CONTROLLER)
    importer = _Importer()
    importer.job = job_with_braces(client, f"{settings['prefix']}/")
    conf.backend[_BACKEND]["importer"] = importer
    _started.add((conf.controller.zmq_info.id, os.getpid()))
    return importer


class LeaseholdStorageManager(StorageManager):  # type: ignore[misc]
    """TransferQueue makes one of these for each client."""

    _ends_job_in: int | None = None

    def __init__(self, controller_info: Any, config: Any, zmq_context: Any = None) -> None:
        settings = _read(config)
        client, wait = _client_for(settings), settings["wait"]
        options = {"keep": True, "wait": wait, "ttl": settings["ttl"]}
        within = getattr(config.get("importer"), "job", "")
        self._job = Job(
            client, settings["prefix"], controller_info.id, options, within, settings["copies"]
        )
        super().__init__(controller_info, config)
        self._ledger = LedgerLink(self.zmq_context, controller_info, self.storage_manager_id)
        self._samples = Samples(self._job, self._ledger, wait, in_parts=settings["copies"] != 1)
        self._pack = settings["pack"]
        self._saver = _checkpoints.Saver(self._job, self._ledger, wait, ttl=settings["ttl"])
        self._loader = _checkpoints.Loader(self._job, self._ledger)
        if (started := (controller_info.id, os.getpid())) in _started:
            _started.remove(started)
            self._ends_job_in = os.getpid()

    async def put_data(
        self, data: TensorDict, metadata: BatchMeta, data_parser: Callable[[Any], Any] | None = None
    ) -> dict[str, Any]:
        """Gives the fields' schema."""
        try:
            return await self._put_data(data, metadata, data_parser)
        except Exception:
            if _owns_meta.get():
                with contextlib.suppress(Exception):  # The put's own error says more.
                    await self._samples.clear("withdraw", samples_of(metadata))
            raise

    async def _put_data(
        self, data: TensorDict, metadata: BatchMeta, data_parser: Callable[[Any], Any] | None
    ) -> dict[str, Any]:
        if (given := data.batch_size[0]) != metadata.size:
            raise InvalidArgument(f"{given} samples were given for {metadata.size}")
        if given == 0:
            return {}
        if data_parser is None and _is_quick_to_split(data):
            schema, rows = _rows_of(data, None, self._pack)
        else:
            schema, rows = await aio.call(_rows_of, data, data_parser, self._pack)
        tags = _tags.changes_in(metadata) if _is_in_put.get() else ()
        await self._samples.put(samples_of(metadata), schema, rows, tags)
        if _is_in_put.get():
            _shortcuts.described.set((data, schema))
        return schema

    async def get_data(
        self,
        metadata: BatchMeta,
        data_parser: Callable[[Any, Any], Any] | None = None,
        parser_args: list[Any] | None = None,
    ) -> TensorDict:
        samples, fields = samples_of(metadata), metadata.field_names if metadata.size else []
        if data_parser is None:
            return TensorDict(await self._samples.get(samples, fields), batch_size=metadata.size)
        rows = await self._samples.get(samples, fields, _columns.read_rows)
        parsed = await aio.call(_parse, data_parser, rows, parser_args)
        if any(len(values) != metadata.size for values in parsed.values()):
            raise InvalidArgument("data_parser must return one value for each sample")
        return TensorDict(
            {f: _columns.pack([*values]) for f, values in parsed.items()}, metadata.size
        )

    async def clear_data(self, metadata: BatchMeta, fields: list[str] | None = None) -> None:
        samples = samples_of(metadata)
        await (
            self._clear("clear", samples)
            if fields is None
            else self._clear("clear_fields", samples, fields)
        )

    async def dump_rows_by_index(
        self, shard_dir: str, fields_by_index: dict[int, list[str]]
    ) -> dict[str, Any]:
        return await _dumps.dump(self._samples, self._ledger, Path(shard_dir), fields_by_index)

    async def save_checkpoint(self, checkpoint_dir: str) -> None:
        await self._saver.save_copy(Path(checkpoint_dir))

    async def load_checkpoint(self, checkpoint_dir: str) -> None:
        await self._loader.load_copy(Path(checkpoint_dir))

    def close(self) -> None:
        """For the client of the `tq.init()` that started the job, this removes its samples."""
        if hasattr(self, "_saver"):
            self._ledger.close()
            self._saver.end_pause()
        super().close()
        if self._ends_job_in == os.getpid():
            self._ends_job_in = None
            self._job.end()

    async def _clear(self, how: str, *what: Any) -> list[Any]:
        try:
            return await self._samples.clear(how, *what)
        except Error as error:  # As TransferQueue's own client reports it.
            raise RuntimeError(f"the clear failed: {error}") from error

    async def _clear_partition(self, partition_id: str) -> None:
        await self._clear("clear_partition", partition_id)

    async def _clear_keys(
        self, keys: list[str] | str, partition_id: str, fields: list[str] | None = None
    ) -> None:
        keys = [keys] if isinstance(keys, str) else keys
        if not (isinstance(keys, list) and all(isinstance(key, str) for key in keys)):
            raise TypeError("keys must be a string or a list of strings")
        await self._clear("clear_keys", keys, partition_id, fields)

    async def _clear_unlinked(self, stale_keys: list[str] | None = None) -> Any:
        return (await self._clear("clear_unlinked", stale_keys))[0]

    async def _set_custom_meta(self, metadata: BatchMeta, *, _validate_tags: bool = True) -> None:
        if _is_in_put.get():
            return
        if _validate_tags and hasattr(serial_utils, "validate_metadata_dicts"):  # Since 0.2.
            serial_utils.validate_metadata_dicts(metadata.custom_meta, "tags")
        await self._ledger.call("tag", samples_of(metadata), _tags.changes_in(metadata))

    async def _save_controller(self, path: str) -> None:
        await self._saver.save_controller(os.fspath(path))

    async def _load_controller(self, path: str) -> None:
        await self._loader.load_controller(os.fspath(path))


def _redirect(name: str, ours: Callable[..., Awaitable[Any]]) -> None:
    """The client would send this call straight to the controller, past the backend's ledger."""
    if (theirs := getattr(AsyncTransferQueueClient, name, None)) is None:
        return  # It came with a later version.

    @functools.wraps(theirs)
    async def method(self: Any, *arguments: Any, **options: Any) -> Any:
        manager = getattr(self, "storage_manager", None)
        if isinstance(manager, LeaseholdStorageManager):
            return await ours(manager, *arguments, **options)
        return await theirs(self, *arguments, **options)

    setattr(AsyncTransferQueueClient, name, method)


@contextlib.contextmanager
def _owning_meta() -> Iterator[None]:
    outside = _owns_meta.set(True)
    try:
        yield
    finally:
        _owns_meta.reset(outside)


def _let_own_its_meta(name: str) -> None:
    """For a put by key, in both of its forms."""
    blocking, awaited = getattr(interface, name), getattr(interface, f"async_{name}")

    @functools.wraps(awaited)
    async def put(*arguments: Any, **options: Any) -> Any:
        with _owning_meta():
            return await awaited(*arguments, **options)

    for module in interface, transfer_queue:
        setattr(module, name, _owning_meta()(blocking))
        setattr(module, f"async_{name}", put)


@functools.wraps(_their_put)
async def _put(self: Any, data: Any, metadata: Any = None, *more: Any, **options: Any) -> Any:
    outside = _is_in_put.set(True)
    try:
        with _owning_meta() if metadata is None else contextlib.nullcontext():
            return await _their_put(self, data, metadata, *more, **options)
    finally:
        _is_in_put.reset(outside)
        _shortcuts.described.set(None)


@functools.wraps(_their_kv_clear)
async def _kv_clear(keys: list[str] | str, partition_id: str, *more: Any, **options: Any) -> None:
    """Theirs first has the controller describe every field of the samples, only to name them."""
    manager = getattr(interface._maybe_create_tq_client(), "storage_manager", None)
    is_plain = isinstance(partition_id, str) and all(e is None for e in (*more, *options.values()))
    if keys and is_plain and isinstance(manager, LeaseholdStorageManager):
        await manager._clear_keys(keys, partition_id)
    else:
        await _their_kv_clear(keys, partition_id, *more, **options)


def _is_quick_to_split(data: TensorDict) -> bool:
    """verl puts one sample in a call. A thread for each would mostly fight for the GIL."""
    if data.batch_size[0] > _QUICK_SAMPLES:
        return False
    tensors = [column for column in data.values() if isinstance(column, torch.Tensor)]
    return all(t.is_cpu for t in tensors) and sum(t.numel() for t in tensors) <= _QUICK_ELEMENTS


def _rows_of(
    data: TensorDict, parser: Callable[[Any], Any] | None, pack: Pack
) -> tuple[dict[str, Any], dict[str, list[Any]]]:
    """The schema, and each field's rows."""
    schema, columns = _columns_of(data, parser)
    return schema, {field: _columns.split(column, pack) for field, column in columns.items()}


def _columns_of(
    data: TensorDict, parser: Callable[[Any], Any] | None
) -> tuple[dict[str, Any], dict[str, Any]]:
    """The schema, and the columns."""
    schema = _schema(data)
    columns = {field: _columns.column_of(data, field) for field in schema}
    if parser is None:
        return schema, columns
    # A parser changes its input in place, so it gets a copy, as in the built-in backend.
    inputs = {field: [*c.unbind()] if _is_nested(c) else c for field, c in columns.items()}
    return schema, _parse(parser, _columns.copy(inputs))


def _parse(parser: Callable[..., Any], columns: dict[str, Any], *more: Any) -> dict[str, Any]:
    fields, parsed = set(columns), parser(columns, *more)
    if not isinstance(parsed, dict) or set(parsed) != fields:
        raise InvalidArgument("data_parser must return a dict with the fields that it was given")
    return parsed


def _is_nested(column: Any) -> bool:
    return isinstance(column, torch.Tensor) and bool(column.is_nested)


def _schema(data: TensorDict) -> dict[str, Any]:
    """What `extract_field_schema` gives, without making a tensor or a wrapper of any row."""
    schema, count = {}, data.batch_size[0]
    for field, column in data.items():
        if _is_nested(column):
            shapes = _columns.row_shapes(column)
            own = _field(column.dtype, torch.Size(shapes[0]), is_nested=True)
            schema[field] = own | {"per_sample_shapes": shapes}
        elif type(column) is torch.Tensor and column.dim() > 1 and len(column) == count:
            schema[field] = _field(column.dtype, column.shape[1:])
        elif type(column) is NonTensorStack and len(column) == count:
            schema[field] = _field(None, None)
        else:
            schema |= _shortcuts.their_schema(data.select(field))
    return schema


def _field(dtype: Any, shape: Any, *, is_nested: bool = False) -> dict[str, Any]:
    return {"dtype": dtype, "shape": shape, "is_nested": is_nested, "is_non_tensor": dtype is None}


StorageBootstrapProvider.register_provider(_BACKEND)(_start_job)
StorageManagerFactory.register(_BACKEND)(LeaseholdStorageManager)
AsyncTransferQueueClient.async_put = _put
if not hasattr(AsyncTransferQueueClient, "async_kv_clear_keys"):  # Later versions clear by key.
    interface.async_kv_clear = transfer_queue.async_kv_clear = _kv_clear
_let_own_its_meta("kv_put")
_let_own_its_meta("kv_batch_put")
_redirect("async_clear_samples", LeaseholdStorageManager.clear_data)
_redirect("async_clear_partition", LeaseholdStorageManager._clear_partition)
_redirect("async_kv_clear_keys", LeaseholdStorageManager._clear_keys)
_redirect("async_kv_clear_fields", LeaseholdStorageManager._clear_keys)
_redirect("async_clear_unlinked_public", LeaseholdStorageManager._clear_unlinked)
_redirect("async_set_custom_meta", LeaseholdStorageManager._set_custom_meta)
_redirect("async_save_controller_checkpoint", LeaseholdStorageManager._save_controller)
_redirect("async_load_controller_checkpoint", LeaseholdStorageManager._load_controller)
