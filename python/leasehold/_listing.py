"""The results of `Client.list` and `Client.scan`."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from leasehold._native import Client


class ObjectInfo(NamedTuple):
    """One stored object. Bytes of `key` that are not UTF-8 are escaped as in `os.fsdecode`."""

    key: str
    size: int
    version: int
    keep: bool
    reads_left: int


class Page(NamedTuple):
    """Part of a listing. `next` is the cursor of the next page, or None after the last."""

    objects: list[ObjectInfo]
    next: int | None


def scan(client: "Client", prefix: str | bytes) -> Iterator[ObjectInfo]:
    cursor: int | None = 0
    while cursor is not None:
        objects, cursor = client.list(prefix, cursor)
        yield from objects
