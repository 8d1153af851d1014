"""A storage backend for TransferQueue. Importing this module registers it as "Leasehold".

Each field of each sample is one kept object, under a prefix that names the job's controller, so
jobs can share a cluster. Nothing is evicted: a sample stays until TransferQueue clears it.

    PREFIX/JOB/INDEX/FIELD     one field of one sample
    PREFIX/JOB/fields/N        the name of the job's N-th field
"""

import contextlib
import os
import threading
from collections.abc import Callable, Iterable
from typing import Any

import torch
from tensordict import NonTensorStack, TensorDict
from transfer_queue.metadata import BatchMeta, extract_field_schema
from transfer_queue.storage.bootstrap import StorageBootstrapProvider
from transfer_queue.storage.managers.base import StorageManager, StorageManagerFactory
from transfer_queue.storage.simple_storage import StorageKeyNotFoundError

from leasehold import _columns, aio
from leasehold._errors import InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._native import Client

__all__ = ["LeaseholdStorageManager"]

_BACKEND = "Leasehold"
_CLIENT_SETTINGS = ("addresses", "transport", "timeout", "secret_file")
_SETTINGS = (*_CLIENT_SETTINGS, "prefix", "wait", "ttl")
_READ_ATTEMPTS = 8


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


class _Fields:
    """The names of every field that any process of the job has written.

    A clear names only the fields that its samples have in common, so the rest are found here.
    """

    def __init__(self, client: Client, prefix: str, options: dict[str, Any]) -> None:
        self._client = client
        self._prefix = f"{prefix}fields/"
        self._options = options
        self._names: list[str] = []
        self._lock = threading.Lock()

    def add(self, names: Iterable[str]) -> None:
        with self._lock:
            for name in names:
                while name not in self._names:
                    self._client.put(
                        self._next_key(), name.encode(), if_absent=True, **self._options
                    )
                    self._catch_up()

    def all(self) -> list[str]:
        with self._lock:
            self._catch_up()
            return [*self._names]

    def _catch_up(self) -> None:
        while (name := self._client.get(self._next_key())) is not None:
            self._names.append(name.decode())

    def _next_key(self) -> str:
        return f"{self._prefix}{len(self._names)}"


class LeaseholdStorageManager(StorageManager):  # type: ignore[misc]
    """TransferQueue makes one of these in each process."""

    def __init__(self, controller_info: Any, config: Any, zmq_context: Any = None) -> None:
        _check(config)
        self._prefix = f"{config.get('prefix', 'transfer-queue')}/{controller_info.id}/"
        self._client = Client(**{name: config[name] for name in _CLIENT_SETTINGS if name in config})
        self._options = {"keep": True, "wait": config.get("wait", 60.0), "ttl": config.get("ttl")}
        self._fields = _Fields(self._client, self._prefix, {**self._options, "ttl": None})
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
        await aio.call(self._clear, metadata.global_indexes)

    def close(self) -> None:
        """In the process that started the job, this also removes all of its data."""
        super().close()
        controller = getattr(self, "controller_info", None)  # Unset if __init__ raised.
        if controller and (started := (controller.id, os.getpid())) in _started:
            _started.remove(started)
            self._client.remove_prefix(self._prefix)

    def _keys(self, field: str, indexes: list[int]) -> list[str]:
        return [f"{self._prefix}{index}/{field}" for index in indexes]

    def _write(
        self, data: TensorDict, indexes: list[int], parser: Callable[[Any], Any] | None
    ) -> dict[str, Any]:
        columns = dict(data.items())
        self._fields.add(columns)
        if parser is not None:
            columns = parser({field: _as_parser_input(column) for field, column in columns.items()})
            if set(columns) != set(data.keys()):
                raise InvalidArgument("data_parser must not add or remove fields")
        rows: list[tuple[str, Any]] = []
        for field, column in columns.items():
            rows += zip(self._keys(field, indexes), _columns.split(column), strict=True)
        self._client.put_many(rows, **self._options)
        return _schema(data)

    def _read(self, fields: list[str], indexes: list[int]) -> dict[str, Any]:
        keys = {field: self._keys(field, indexes) for field in fields}
        wanted = [key for column in keys.values() for key in column]
        for _ in range(_READ_ATTEMPTS):
            with Leased(self._client, wanted) as leased, contextlib.suppress(LeaseInvalid):
                if leased.missing:
                    raise StorageKeyNotFoundError(f"{leased.missing[0]} is not stored")
                return {field: _columns.read(leased, column) for field, column in keys.items()}
        raise Unavailable(f"the samples could not be read in {_READ_ATTEMPTS} attempts")

    def _clear(self, indexes: list[int]) -> None:
        keys = [key for field in self._fields.all() for key in self._keys(field, indexes)]
        self._client.remove_many(keys)


def _as_parser_input(column: Any) -> Any:
    if isinstance(column, NonTensorStack):
        return column.tolist()
    return [*column.unbind()] if _is_nested(column) else column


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
