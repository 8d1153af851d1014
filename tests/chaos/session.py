"""A Leasehold client whose every call and result is recorded, with the bytes identified."""

import itertools
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import leasehold

from . import values
from .record import Fields, Recorder


class CancelledCallError(leasehold.Error):
    """The caller cancelled the call, and got nothing from it."""


_SESSION_NUMBERS = itertools.count(1)
_STATUSES: dict[type, str] = {
    CancelledCallError: "cancelled",
    leasehold.Full: "full",
    leasehold.LeaseInvalid: "invalid",
    leasehold.Unavailable: "unavailable",
}


def value_numbers(client_number: int) -> Iterator[int]:
    return itertools.count(client_number << 40)


def _result(answer: Any, describe: Callable[[Any], Fields]) -> Fields:
    if not isinstance(answer, Exception):
        return describe(answer)
    if isinstance(answer, leasehold.Error) and answer.reason == "read_unconfirmed":
        return describe(answer.value) | {"unconfirmed": True}
    return _failure(answer)


def _failure(error: Exception) -> Fields:
    return {"status": _STATUSES.get(type(error), "error"), "error": repr(error)[:200]}


def _stored(version: int | None) -> Fields:
    return {"status": "exists"} if version is None else {"status": "ok", "version": version}


def _fetched(data: bytes | None) -> Fields:
    return {"status": "miss"} if data is None else values.identify(data)


def _existed(existed: bool) -> Fields:
    return {"status": "ok" if existed else "miss"}


def _leased(lease: leasehold.Lease | None) -> Fields:
    if lease is None:
        return {"status": "miss"}
    return {"status": "ok", "version": lease.version, "size": lease.size, "node": lease.node}


def _done(_: object) -> Fields:
    return {"status": "ok"}


def _filled(buffer: bytearray, offset: int, size: int | None) -> Fields:
    return _fetched(None) if size is None else values.identify(buffer[:size], offset)


@dataclass
class Held:
    """A lease, and what each later record about it must say."""

    key: str
    lease: leasehold.Lease
    facts: Fields
    verified: bool = False
    viewed: bool = False  # A view that fails its check undoes the read.

    def at_release(self) -> Fields:
        return self.facts | {"reads": int(self.verified)}

    def released(self, confirmed: bool) -> Fields:
        return {"status": "ok", "counted": confirmed and self.verified and not self.viewed}


class Session:
    def __init__(
        self,
        client: leasehold.Client,
        recorder: Recorder,
        numbers: Iterator[int],
    ):
        self.client = client
        self._recorder = recorder
        self._numbers = numbers
        self._own = {"session": next(_SESSION_NUMBERS)}

    def next_number(self) -> int:
        return next(self._numbers)

    def record(
        self,
        kind: str,
        arguments: Sequence[tuple[str, Fields]],
        call: Callable[[], Sequence[Any]],
        describe: Callable[[Any], Fields],
    ) -> Sequence[Any]:
        """Makes and records a call on the keys of `arguments`. Errors come back as values."""
        keys, given = [k for k, _ in arguments], [a | self._own for _, a in arguments]
        number = self._recorder.begin(kind, keys, given)
        try:
            answers = call()
        except leasehold.Error as error:
            answers = [error] * len(arguments)
        ended = time.time()
        results = [_result(answer, describe) for answer in answers]
        self._recorder.end(number, ended, results)
        return answers

    def _single(
        self,
        kind: str,
        key: str,
        arguments: Fields,
        call: Callable[[], Any],
        describe: Callable[[Any], Fields],
    ) -> Any:
        return self.record(kind, [(key, arguments)], lambda: [call()], describe)[0]

    def put(self, sizes: dict[str, int], **options: Any) -> list[str]:
        """Puts a new value at each key, and gives the keys that were acknowledged."""
        arguments = {k: {"value": next(self._numbers), "size": n} for k, n in sizes.items()}
        data = {key: values.make(given["value"], given["size"]) for key, given in arguments.items()}

        def call() -> Sequence[Any]:
            if len(data) > 1:
                return self.client.put_many(data, return_exceptions=True, **options)
            return [self.client.put(*next(iter(data.items())), **options)]

        answers = self.record(
            "put", [(k, a | options) for k, a in arguments.items()], call, _stored
        )
        return [key for key, answer in zip(sizes, answers, strict=True) if isinstance(answer, int)]

    def _keyed(
        self, kind: str, keys: Sequence[str], describe: Callable[[Any], Fields], **options: Any
    ) -> Sequence[Any]:
        """Calls the client's method `kind` for one key, or its batch form for several."""

        def call() -> Any:
            if len(keys) > 1:
                return getattr(self.client, f"{kind}_many")(keys, return_exceptions=True, **options)
            return [getattr(self.client, kind)(key, **options) for key in keys]

        return self.record(kind, [(key, options) for key in keys], call, describe)

    def get(self, keys: Sequence[str], **options: Any) -> Sequence[Any]:
        return self._keyed("get", keys, _fetched, **options)

    def get_repeated(self, key: str, times: int) -> None:
        """A batch that names a key many times is one reader, so it is recorded as one get."""

        def call() -> Any:
            answers = self.client.get_many([key] * times, return_exceptions=True)
            found = {answer for answer in answers if isinstance(answer, bytes)}
            if len(found) > 1:
                return ValueError("one batch had two values of a key")
            errors = [answer for answer in answers if isinstance(answer, leasehold.Error)]
            errors.sort(key=lambda error: error.reason != "read_unconfirmed")
            return next(iter([*found, *errors]), None)

        self._single("get", key, {}, call, _fetched)

    def contains(self, keys: Sequence[str]) -> None:
        self._keyed("contains", keys, _existed)

    def remove(self, keys: Sequence[str]) -> None:
        self._keyed("remove", keys, _existed)

    def sweep(self, prefix: str) -> bool:
        answer = self._single("sweep", prefix, {}, lambda: self.client.remove_prefix(prefix), _done)
        return not isinstance(answer, Exception)

    def scan(self, prefix: str, keys: Sequence[str]) -> None:
        """Records a listing as a `contains` of each of `keys`. A partial one fails for the rest."""

        def call() -> Sequence[int | Exception]:
            pages = [self.client.list(prefix)]
            while pages[-1].next is not None:
                pages.append(self.client.list(prefix, pages[-1].next))
            listed = Counter(entry.key for page in pages for entry in page.objects)
            partial = any(page.partial for page in pages)
            absent = leasehold.Unavailable("the listing is partial") if partial else 0
            return [listed[key] or absent for key in keys]

        def describe(times: int) -> Fields:
            return _existed(times == 1) if times < 2 else _failure(ValueError("listed twice"))

        self.record("contains", [(key, {"spread": True}) for key in keys], call, describe)

    def get_range(self, key: str, offset: int, length: int) -> None:
        buffer = bytearray(length)
        self._single(
            "range",
            key,
            {"offset": offset, "length": length},
            lambda: self.client.get_into(key, buffer, offset=offset),
            lambda size: _filled(buffer, offset, size),
        )

    def _batch_into(
        self,
        kind: str,
        ranges: Sequence[tuple[str, Fields]],
        call: Callable[[list[bytearray]], Sequence[Any]],
    ) -> Sequence[Any]:
        """Gives `call` a buffer for each range, and records what it left there."""
        buffers = [bytearray(given["length"]) for _, given in ranges]

        def fill() -> Sequence[Any]:
            return [
                size if isinstance(size, Exception) else (buffer, given["offset"], size)
                for (_, given), buffer, size in zip(ranges, buffers, call(buffers), strict=True)
            ]

        return self.record(kind, ranges, fill, lambda answer: _filled(*answer))

    def get_many_into(self, lengths: dict[str, int]) -> None:
        self._batch_into(
            "range",
            [(key, {"offset": 0, "length": length}) for key, length in lengths.items()],
            lambda into: self.client.get_many_into(list(lengths), into, return_exceptions=True),
        )

    def lease(self, keys: Sequence[str]) -> Sequence[Held]:
        asked = time.time()
        answers = self._keyed("lease", keys, _leased)
        granted = time.time()
        times = {"asked": asked, "granted": granted, "first_granted": granted}
        return [
            Held(key, lease, {"version": lease.version, "node": lease.node, **times})
            for key, lease in zip(keys, answers, strict=True)
            if isinstance(lease, leasehold.Lease)
        ]

    def read(self, held: Held) -> None:
        """A slow read renews its lease. Only a token that changed within the call shows that."""
        token = held.lease.token
        answer = self._single("read", held.key, held.facts, held.lease.read, values.identify)
        if held.lease.token != token:
            held.facts["granted"] = time.time()
        held.verified |= not isinstance(answer, Exception)

    def read_many(self, reads: Sequence[tuple[Held, int, int]]) -> None:
        """Reads an offset and a length under each lease. Renewals are noted as by `read`."""
        leases = [held.lease for held, _, _ in reads]
        offsets = [offset for _, offset, _ in reads]
        tokens = [lease.token for lease in leases]
        answers = self._batch_into(
            "read",
            [(h.key, h.facts | {"offset": at, "length": length}) for h, at, length in reads],
            lambda into: self.client.read_many(leases, into, offsets, return_exceptions=True),
        )
        for (held, offset, length), token, answer in zip(reads, tokens, answers, strict=True):
            if held.lease.token != token:
                held.facts["granted"] = time.time()
            whole = offset == 0 and length >= held.lease.size
            held.verified |= whole and not isinstance(answer, Exception)

    def view(self, held: Held, seconds: float) -> None:
        """Opens a view, and looks at its bytes only after `seconds`."""

        def call() -> Fields:
            seen: Fields = {}
            held.viewed = True
            try:
                with held.lease.view() as view:
                    held.verified = True
                    time.sleep(seconds)
                    seen = values.identify(view.tobytes())
            except leasehold.LeaseInvalid:
                if seen.get("status") != "corrupt":
                    raise
                return {"status": "torn"}
            return seen

        self._single("view", held.key, held.facts, call, dict)

    def renew(self, held: Held) -> None:
        asked = time.time()
        answer = self._single("renew", held.key, held.facts, held.lease.renew, _done)
        held.facts["granted"] = time.time()  # A renewal that failed may yet have been granted.
        if not isinstance(answer, Exception):
            held.facts["asked"] = asked

    def release(self, held: Held) -> None:
        self._single("release", held.key, held.at_release(), held.lease.release, held.released)
        held.facts["released"] = True

    def release_by_token(self, held: Held) -> None:
        """Only the first release of a lease counts as a read."""
        token = held.lease.token
        call = partial(self.client.release, token)
        self._single("release", held.key, held.at_release(), call, held.released)
        held.verified = False

    def release_many(self, many: Sequence[Held]) -> None:
        """A lease that is listed twice is recorded once."""
        distinct = list({id(held): held for held in many}.values())

        def call() -> Sequence[Fields]:
            confirmed = self.client.release_many([held.lease for held in many])
            return [held.released(confirmed) for held in distinct]

        self.record("release", [(h.key, h.at_release()) for h in distinct], call, dict)
        for held in distinct:
            held.facts["released"] = True
