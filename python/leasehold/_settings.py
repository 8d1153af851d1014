"""Reads the settings that a framework passes on from YAML or Hydra's command line."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from leasehold import _packing
from leasehold._errors import InvalidArgument
from leasehold._native import _seconds_in

Reader = Callable[[Any], Any]  # It raises ValueError, with what the setting must be.


def addresses(value: Any) -> str:
    parts = [value] if isinstance(value, str) or not isinstance(value, Sequence) else [*value]
    if not parts or not all(isinstance(part, str) and part for part in parts):
        raise ValueError("HOST:PORT, or a list of them")
    return ",".join(parts)


def seconds(value: Any) -> float:
    try:
        number = float(value)
    except (TypeError, ValueError):
        number = _seconds_in(value) if isinstance(value, str) else -1.0
    if isinstance(value, bool) or not number >= 0:
        raise ValueError("a number of seconds, or a time such as 250ms, 30s or 1h")
    return number


def positive_seconds(value: Any) -> float:
    if (number := seconds(value)) == 0:
        raise ValueError("more than 0 seconds")
    return number


def text(value: Any) -> str:
    if not isinstance(value, str | int | float | os.PathLike):
        raise ValueError("a string")
    return str(value)


def pack(value: Any) -> Any:
    if value not in _packing.CHOICES:
        raise ValueError(f"one of {_packing.CHOICES}")
    return value


def _as_given(value: Any) -> Any:
    return value


OF_A_CLIENT: dict[str, Reader] = {
    "addresses": addresses,
    "transport": text,
    "timeout": positive_seconds,
    "secret_file": text,
}
OTHERS_OF_A_CLIENT: dict[str, Reader] = {
    "secret": _as_given,
    "name": text,
    "release": _as_given,
    "log_slow": positive_seconds,
}


def read(where: str, given: Any, readers: Mapping[str, Reader]) -> dict[str, Any]:
    """A setting that is null is left out, and so has its default. `addresses` has none."""
    if not isinstance(given, Mapping):
        raise InvalidArgument(f"{where} must be a mapping of settings, not {given!r}")
    if unknown := sorted(map(str, given.keys() - readers.keys())):
        raise InvalidArgument(f"{where} has no setting {unknown}; it has {tuple(readers)}")
    settings = {}
    for name, value in {"addresses": None, **given}.items():
        try:
            if value is not None or name == "addresses":
                settings[name] = readers[name](value)
        except ValueError as error:
            raise InvalidArgument(f"{where}.{name} must be {error}, not {value!r}") from None
    return settings
