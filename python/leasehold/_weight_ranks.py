"""Lets a trainer's ranks publish one set together, with nothing but the cluster between them.

Rank 0 leads. It makes a call that no one has made before, and only ranks that answer that very
call, at the same step, take part. So no part of a set comes from another step, or from a run that
ended before this one began. Every key here has a ttl, and ID is new for each rank and publish.

    NAME/.call                    the leader's ID, until all have joined
    NAME/.ranks/ID/alive          runs out if that rank dies
    NAME/.ranks/LEADER/RANK       a rank's ID, step and world size, and what it has
    NAME/.ranks/ID/orders         the draft's ticket, and which of its arrays that rank is to write
    NAME/.ranks/ID/written        its receipt, once it has written them
    NAME/.ranks/ID/version        the set is published

In the place of any of the last three may come an error, which the rank that waits for it raises.
"""

import contextlib
import json
import secrets
import time
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from leasehold import _errors
from leasehold._errors import Error, InvalidArgument, Unavailable
from leasehold._native import Client, Heartbeat, Writer
from leasehold._weight_index import Offer

# A rank that is silent for this long is taken for dead. It is longer than a failover takes.
SILENCE_SECONDS = 20.0
_POLL_SECONDS = 0.1


class Seat(NamedTuple):
    """One rank's place in one publish."""

    name: str
    step: int | None
    rank: int
    world_size: int
    timeout: float  # For all ranks to arrive.
    wait: float  # For room.


class _Rank:
    def __init__(self, client: Client, seat: Seat) -> None:
        self._client = client
        self._seat = seat
        self._id = secrets.token_hex(8)
        self._call = f"{seat.name}/.call"
        self._deadline = time.monotonic() + seat.timeout

    def _key(self, rank_id: str, topic: object) -> str:
        return f"{self._seat.name}/.ranks/{rank_id}/{topic}"

    def _put(self, values: dict[str, Any]) -> None:
        encoded = {key: json.dumps(value).encode() for key, value in values.items()}
        ttl = self._seat.timeout + SILENCE_SECONDS
        self._client.put_many(encoded, keep=True, ttl=ttl, wait=self._seat.wait)

    def _put_error(self, keys: Sequence[str], error: BaseException) -> None:
        kind = type(error).__name__ if isinstance(error, Error) else "Unavailable"
        text = f"rank {self._seat.rank}: {str(error) or type(error).__name__}"
        with contextlib.suppress(Error):
            self._put(dict.fromkeys(keys, {"error": [kind, text]}))  # noqa: RUF024

    def _take(self, key: str, wait: float) -> dict[str, Any] | None:
        if (stored := self._client.get(key, wait=wait)) is None:
            return None
        self._client.remove(key)
        message: dict[str, Any] = json.loads(stored)
        if "error" in message:
            raise getattr(_errors, message["error"][0])(message["error"][1])
        return message

    def _await(self, key: str, sender: str, rank: int, leader: str) -> dict[str, Any]:
        while (message := self._take(key, _POLL_SECONDS)) is None:
            if self._leader() not in (None, leader):
                why = "another rank 0 has begun"
            elif not self._client.contains(self._key(sender, "alive")):
                why = f"rank {rank} has gone"
            else:
                continue
            if (message := self._take(key, 0)) is not None:
                break
            raise Unavailable(f"step {self._seat.step} of {self._seat.name!r} was cut short: {why}")
        return message

    def _leader(self, wait: float = 0.0) -> str | None:
        call = self._client.get(self._call, wait=wait)
        return None if call is None else str(json.loads(call))

    def _missed(self, why: str) -> Unavailable:
        return Unavailable(
            f"step {self._seat.step} of {self._seat.name!r} was not published: {why}"
        )

    @contextlib.contextmanager
    def _alive(self) -> Iterator[None]:
        key = self._key(self._id, "alive")
        heartbeat = Heartbeat.start(self._client, key, SILENCE_SECONDS, self._seat.wait)
        try:
            with heartbeat:
                yield
        finally:
            with contextlib.suppress(Unavailable):
                self._client.remove(key)


class Leader(_Rank):
    """Rank 0. An error that leaves `session()` is passed on to the other ranks."""

    def __init__(self, client: Client, seat: Seat) -> None:
        super().__init__(client, seat)
        self._joined: dict[int, str] = {}
        self._awaited = "orders"

    @contextlib.contextmanager
    def session(self) -> Iterator["Leader"]:
        with self._alive() if self._seat.world_size > 1 else contextlib.nullcontext():
            try:
                yield self
            except BaseException as error:
                self._put_error(self._keys(self._awaited), error)
                raise

    def _keys(self, topic: str) -> list[str]:
        return [self._key(self._joined[rank], topic) for rank in sorted(self._joined)]

    def gather_offers(self) -> list[Offer]:
        """Those of the other ranks, in order."""
        seat = self._seat
        joins = {rank: self._key(self._id, rank) for rank in range(1, seat.world_size)}
        offers: dict[int, Offer] = {}
        if not joins:
            return []
        self._put({self._call: self._id})
        try:
            while absent := [rank for rank in joins if rank not in offers]:
                if time.monotonic() > self._deadline:
                    raise self._missed(f"ranks {absent} did not come within {seat.timeout:g} s")
                found = self._client.get_many([joins[rank] for rank in absent], wait=_POLL_SECONDS)
                offers |= self._admit(
                    {r: json.loads(j) for r, j in zip(absent, found, strict=True) if j}
                )
        finally:
            with contextlib.suppress(Unavailable):
                mine = [self._call] if self._leader() == self._id else []
                self._client.remove_many([*mine, *joins.values()])
        return [offers[rank] for rank in joins]

    def _admit(self, joins: dict[int, Any]) -> dict[int, Offer]:
        seat = self._seat
        self._joined |= {rank: join[0] for rank, join in joins.items() if join[1] == seat.step}
        for rank, (rank_id, step, world_size, _) in joins.items():
            if step > seat.step:
                raise self._missed(f"rank {rank} has gone on to step {step}")
            if step < seat.step:
                self._client.remove(self._key(self._id, rank))
                late = Unavailable(f"step {step} was not published: it has gone on to {seat.step}")
                self._put_error([self._key(rank_id, "orders")], late)
            elif world_size != seat.world_size:
                raise InvalidArgument(
                    f"world_size is {seat.world_size}, but {world_size} on {rank}"
                )
        return {rank: Offer.from_json(joins[rank][3]) for rank in joins if rank in self._joined}

    def send_orders(self, ticket: str, streams: list[list[int]]) -> None:
        orders = [{"ticket": ticket, "arrays": arrays} for arrays in streams[1:]]
        self._put(dict(zip(self._keys("orders"), orders, strict=True)))
        self._awaited = "version"

    def await_written(self) -> list[str]:
        """The other ranks' receipts, in order."""
        return [
            self._await(self._key(rank_id, "written"), rank_id, rank, self._id)["receipt"]
            for rank, rank_id in sorted(self._joined.items())
        ]

    def send_version(self, version: int) -> None:
        self._put({key: {"version": version} for key in self._keys("version")})


class Follower(_Rank):
    """Any other rank. An error that leaves `session()` is passed on to the leader."""

    def __init__(self, client: Client, seat: Seat) -> None:
        super().__init__(client, seat)
        self._led_by = ""
        self._writer: Writer | None = None
        self._reported = False

    @contextlib.contextmanager
    def session(self) -> Iterator["Follower"]:
        with self._alive():
            try:
                yield self
            except BaseException as error:
                if self._writer is not None:
                    if not self._reported:
                        self._put_error([self._key(self._id, "written")], error)
                    with contextlib.suppress(Unavailable):
                        self._writer.withdraw()
                raise

    def join(self, offer: Offer) -> tuple[Writer, list[int]]:
        """Answers each call that appears, since the first may be a dead leader's."""
        seat = self._seat
        orders = None
        while orders is None:
            leader = self._leader(0 if self._led_by else _POLL_SECONDS)
            # A leader that has taken down its call is placing the arrays.
            placing = leader is None and self._client.contains(self._key(self._led_by, "alive"))
            orders = self._take(self._key(self._id, "orders"), 0)
            if orders is not None:
                break
            if leader not in (None, self._led_by):
                self._led_by = str(leader)
                join = [self._id, seat.step, seat.world_size, offer]
                self._put({self._key(self._led_by, seat.rank): join})
            elif time.monotonic() > self._deadline and not placing:
                raise self._missed(f"not every rank came within {seat.timeout:g} s")
            if self._led_by:
                orders = self._take(self._key(self._id, "orders"), _POLL_SECONDS)
        self._writer = Writer.open(self._client, seat.name, orders["ticket"], seat.rank, seat.wait)
        return self._writer, orders["arrays"]

    def await_version(self, receipt: str) -> int:
        self._reported = True
        self._put({self._key(self._id, "written"): {"receipt": receipt}})
        key = self._key(self._id, "version")
        return int(self._await(key, self._led_by, 0, self._led_by)["version"])
