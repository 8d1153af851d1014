"""Makes a get again for a function under `aio.call` that has returned its value, which came too
late to count. The key may have a newer value, or the get may have had more of its `wait` left."""

import functools
import time
from collections.abc import Callable, Iterator
from typing import Any

from leasehold._errors import Error, Unavailable
from leasehold._native import Client, _Getter

_GETS = ("get", "get_many", "get_into", "get_many_into")


def is_a_get(function: Callable[..., Any]) -> bool:
    """Whether no code of the caller's runs between its get and its return."""
    while isinstance(function, functools.partial):
        function = function.func
    method = getattr(function, "__func__", function)
    return isinstance(method, _Getter) or any(
        method is each for each in (LateGets.read, *(getattr(Client, name) for name in _GETS))
    )


class Get:
    """One call of a get, with its arguments in the order of the binding."""

    def __init__(self, client: Client, name: str, *arguments: Any) -> None:
        self._client, self._name, self._arguments = client, name, arguments
        self._began = time.monotonic()

    def again(self, keys: list[bytes], indices: list[int], may_wait: bool) -> list[Any]:
        """`indices` are the places that those keys had in the call."""

        def rest_of(wait: float) -> float:
            return max(wait - (time.monotonic() - self._began), 0.0) if may_wait else 0.0

        client = self._client
        match self._name, self._arguments[1:]:
            case "get", (wait,):
                return [client.get(keys[0], wait=rest_of(wait))]
            case "get_into", (buffer, offset, wait):
                return [client.get_into(keys[0], buffer, offset, wait=rest_of(wait))]
            case "get_many", (wait, allocate, decode, lenient):
                return client.get_many(
                    keys,
                    wait=rest_of(wait),
                    allocate=allocate,
                    decode=decode,
                    return_exceptions=lenient,
                )
            case _, (buffers, wait, lenient):
                targets = [buffers[index] for index in indices]
                return client.get_many_into(
                    keys, targets, wait=rest_of(wait), return_exceptions=lenient
                )
        raise AssertionError(self._name)


def _again(get: Get, reads: list[tuple[bytes, int, int | None]], may_wait: bool) -> list[Any]:
    keys, indices, _ = zip(*reads, strict=True)
    return get.again(list(keys), list(indices), may_wait)


class LateGets(Exception):
    """It is raised in place of the result, if no read of the function has counted."""

    def __init__(self, result: Any, late: list[tuple[Get, bytes, int, int | None]]) -> None:
        """Each of `late` is a get, a key, its index there, and its place in the result, if any."""
        self._result = result
        self._by_get: dict[Get, list[tuple[bytes, int, int | None]]] = {}
        for get, key, index, place in late:
            self._by_get.setdefault(get, []).append((key, index, place))

    def read(self) -> list[Any]:
        return [value for get, reads in self._by_get.items() for value in _again(get, reads, True)]

    def result_with(self, values: list[Any]) -> Any:
        self._fill(iter(values))
        return self._result

    def take_over(self, again: "LateGets") -> None:
        """For what `read` has raised: some of its values came too late in their turn."""
        places = list(self._places())
        self._fill(iter(again._result))
        self._by_get = {
            get: [(key, index, places[place or 0]) for key, index, place in reads]
            for get, reads in again._by_get.items()
        }

    def result_at_once(self) -> Any:
        """For when other reads have counted, so that the result must reach the caller."""
        values: list[Any] = []
        causes: list[Exception] = []
        for get, reads in self._by_get.items():
            try:
                values += _again(get, reads, False)
            except Exception as cause:
                causes.append(cause)
                if isinstance(cause, Error) and cause.reason == "read_unconfirmed":
                    values += cause.results or [cause]
                else:
                    values += [None] * len(reads)
        self._fill(iter(values))
        if not causes:
            return self._result
        error = Unavailable("a read came too late to count, and no newer value could be had")
        error.results = [self._result]
        if isinstance(causes[0], Error):
            error.reason, error.value = causes[0].reason, causes[0].value
        raise error from causes[0]

    def _places(self) -> Iterator[int | None]:
        return (place for reads in self._by_get.values() for _, _, place in reads)

    def _fill(self, values: Iterator[Any]) -> None:
        for place, value in zip(self._places(), values, strict=True):
            if place is None:
                self._result = value
            else:
                self._result[place] = value
