"""Spares TransferQueue's client some work that it repeats in each call. No result changes.

It counts the machine's cores in /sys for each put and get, which takes longer than a small put
does. Before 0.2 it also describes a put's fields again, once the backend has done so.
"""

import contextvars
import functools
import types
from typing import Any

from tensordict import TensorDict
from transfer_queue import metadata
from transfer_queue.utils import common

# The data of the put that is under way, and its schema.
described: contextvars.ContextVar[tuple[TensorDict, dict[str, Any]] | None] = (
    contextvars.ContextVar("leasehold_described", default=None)
)
their_schema = metadata.extract_field_schema


@functools.wraps(their_schema)
def _schema(data: TensorDict) -> Any:
    known = described.get()
    return known[1] if known is not None and known[0] is data else their_schema(data)


metadata.extract_field_schema = _schema
if psutil := getattr(common, "psutil", None):
    cached = {"cpu_count": functools.cache(psutil.cpu_count)}
    common.psutil = types.SimpleNamespace(**vars(psutil) | cached)
