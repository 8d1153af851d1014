"""An error of one rank, as the others raise it: of the same class, and with the same `reason`."""

from collections.abc import Sequence

from leasehold import _errors
from leasehold._errors import Error


def describe(error: BaseException, *, otherwise: type[Error], context: str = "") -> list[str]:
    """An error that is not the package's own is raised as `otherwise`."""
    text = context + (str(error) or type(error).__name__)
    if not isinstance(error, Error):
        return [otherwise.__name__, text]
    return [type(error).__name__, text, *filter(None, [error.reason])]


def rebuild(description: Sequence[str], context: str = "") -> Error:
    kind, text, *reason = description
    error: Error = getattr(_errors, kind)(context + text)
    error.reason = reason[0] if reason else None
    return error
