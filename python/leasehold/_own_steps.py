"""Calls that the package makes for itself, and whose errors the program never sees."""

import contextlib
from collections.abc import Iterator

from leasehold._errors import Error
from leasehold._native import _OwnSteps


@contextlib.contextmanager
def own_steps(*ignored: type[Error]) -> Iterator[None]:
    """Leaves the news of a new cluster for the program's next call. Never `await` within it."""
    with _OwnSteps(), contextlib.suppress(*ignored):
        yield
