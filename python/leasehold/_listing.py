"""The results of `Client.list` and `Client.scan`."""

import warnings
from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

from leasehold._errors import Unavailable

if TYPE_CHECKING:
    from leasehold._native import Client

_PARTIAL = "the listing is partial: copies of some older keys are down"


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

    @property
    def partial(self) -> bool:
        """Whether it may lack older keys, because every copy of their partitions is down."""
        return False


class PartialListing(UserWarning):
    """A listing may lack older keys, because every copy of their partitions is down."""


class _PartialPage(Page):
    __slots__ = ()

    @property
    def partial(self) -> bool:
        return True


def make_page(objects: list[ObjectInfo], cursor: int | None, partial: bool) -> Page:
    if not partial:
        return Page(objects, cursor)
    warnings.warn(PartialListing(_PARTIAL), stacklevel=2)
    return _PartialPage(objects, cursor)


def warn_of_uncounted() -> None:
    warnings.warn(PartialListing(f"{_PARTIAL}; they are removed, but not counted"), stacklevel=2)


def scan(client: "Client", prefix: str | bytes, *, whole: bool = False) -> Iterator[ObjectInfo]:
    """With `whole`, a page that is partial raises `Unavailable`."""
    cursor: int | None = 0
    while cursor is not None:
        page = client.list(prefix, cursor)
        if whole and page.partial:
            raise Unavailable(_PARTIAL)
        objects, cursor = page
        yield from objects
