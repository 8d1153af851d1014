"""Tells the tags that a `kv_put` was given from those that it has only read.

TransferQueue reads a key's tags, merges the new ones in, and writes all of them back. That would
undo whatever another call has set meanwhile, so the ledger is sent only what was given.
"""

import contextvars
import functools
import pickle
from typing import Any, NamedTuple

from transfer_queue.client import AsyncTransferQueueClient
from transfer_queue.metadata import BatchMeta

from leasehold._ledger import TagChange


class _Retrieved(NamedTuple):
    meta: BatchMeta
    read: list[dict[str, Any]]
    pickled: bytes  # What was read. It shows an edit inside a value.
    given: list[dict[str, Any]]


_last: contextvars.ContextVar[_Retrieved | None] = contextvars.ContextVar(
    "leasehold_retrieved", default=None
)
_their_retrieve = AsyncTransferQueueClient.async_kv_retrieve_meta
_their_update = BatchMeta.update_custom_meta


@functools.wraps(_their_retrieve)
async def _retrieve(*arguments: Any, **options: Any) -> BatchMeta:
    meta = await _their_retrieve(*arguments, **options)
    read = [dict(tag) for tag in meta.custom_meta]
    _last.set(_Retrieved(meta, read, pickle.dumps(read), [{} for _ in read]))
    return meta


@functools.wraps(_their_update)
def _update(self: BatchMeta, custom_meta: list[dict[str, Any]] | None) -> None:
    _their_update(self, custom_meta)
    if (last := _last.get()) and last.meta is self:
        for given, tag in zip(last.given, custom_meta or (), strict=False):
            given.update(tag)


def changes_in(meta: BatchMeta) -> list[TagChange]:
    """By sample. Tags that the caller has come by or edited in any other way replace the old."""
    last, tags = _last.get(), meta.custom_meta
    if last is None or last.meta is not meta or len(tags) != len(last.read):
        return [(tag, False) for tag in tags]
    _last.set(None)
    if pickle.dumps(last.read) != last.pickled:
        return [(tag, False) for tag in tags]
    return [
        (given, True) if _are_the_same(tag, read | given) else (tag, False)
        for tag, read, given in zip(tags, last.read, last.given, strict=True)
    ]


def _are_the_same(a: dict[str, Any], b: dict[str, Any]) -> bool:
    return a.keys() == b.keys() and all(a[name] is b[name] for name in a)


AsyncTransferQueueClient.async_kv_retrieve_meta = _retrieve
BatchMeta.update_custom_meta = _update
