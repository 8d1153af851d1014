"""Lets a trainer's ranks publish one set together, with nothing but the cluster between them.

Rank 0 leads. It makes a call that no one has made before, and only ranks of its run that answer
that very call, at the same step, take part. So no part of a set comes from another step or run.
Every key here has a ttl, and ID is new for each rank and publish.

    NAME/.call/RUN                the leader's ID and step, until all have joined
    NAME/.came/RUN/RANK           a rank's ID and step, until it leaves; it outlasts one that dies
    NAME/.ranks/ID/alive          runs out if that rank dies
    NAME/.ranks/LEADER/RANK       a rank's ID, step and world size, and its offer or refusal
    NAME/.ranks/ID/orders         the draft's ticket, and which arrays to write and to compare
    NAME/.ranks/ID/written        its receipt and checksums, once it has written them
    NAME/.ranks/ID/version        the set is published

In the place of any of the last three may come an error, which the rank that waits for it raises.
"""

import contextlib
import json
import os
import secrets
import time
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from leasehold import _shared_errors
from leasehold._errors import Error, Full, InvalidArgument, Unavailable
from leasehold._native import Baseline, Client, Heartbeat, Writer
from leasehold._own_steps import own_steps
from leasehold._weight_index import Offer, Orders, Written

# A rank that is silent for this long is taken for dead. It is longer than a failover takes.
SILENCE_SECONDS = 20.0
_POLL_SECONDS = 0.1


class Seat(NamedTuple):
    """One rank's place in one publish."""

    name: str
    run: str
    step: int | None
    rank: int
    world_size: int
    timeout: float  # For all ranks to arrive.
    wait: float  # For room.


class _Call(NamedTuple):
    id: str
    step: int


class _Join(NamedTuple):
    id: str
    step: int
    world_size: int
    offer: Any  # Or a str that says why the rank has none.


class _Rank:
    def __init__(self, client: Client, seat: Seat) -> None:
        self._client = client
        self._seat = seat
        self._id = secrets.token_hex(8)
        self._call = f"{seat.name}/.call/{seat.run}"
        self._sent: dict[str, Any] = {}
        self._sent_at = 0.0
        self._began = time.monotonic()
        self._deadline = self._began + seat.timeout
        self._own_call = _Call(self._id, seat.step or 0)
        self._pid = os.getpid()

    def _is_inherited(self) -> bool:
        """A child that a signal handler has forked leaves the publish to its parent."""
        return os.getpid() != self._pid

    def _came_key(self, rank: int) -> str:
        return f"{self._seat.name}/.came/{self._seat.run}/{rank}"

    def _key(self, rank_id: str, topic: object) -> str:
        return f"{self._seat.name}/.ranks/{rank_id}/{topic}"

    def _put(self, values: dict[str, Any]) -> None:
        encoded = {key: json.dumps(value).encode() for key, value in values.items()}
        ttl = self._seat.timeout + SILENCE_SECONDS
        self._client.put_many(encoded, keep=True, ttl=ttl, wait=self._seat.wait)
        self._sent, self._sent_at = values, time.monotonic()

    def _put_error(self, keys: Sequence[str], error: BaseException) -> None:
        failure = _shared_errors.describe(
            error, otherwise=Unavailable, context=f"rank {self._seat.rank}: "
        )
        with own_steps(Error):
            self._put(dict.fromkeys(keys, {"error": failure}))  # noqa: RUF024

    def _take(self, key: str, wait: float) -> dict[str, Any] | None:
        if (stored := self._client.get(key, wait=wait)) is None:
            return None
        self._client.remove(key)
        message: dict[str, Any] = json.loads(stored)
        if "error" in message:
            raise _shared_errors.rebuild(message["error"])
        return message

    def _await(self, due: dict[int, tuple[str, str]], leader: str) -> dict[int, dict[str, Any]]:
        """The message of each rank, given its key and that rank's ID.

        Repeats this rank's last message, which may run out before a slow rank looks for it.
        """
        messages: dict[int, dict[str, Any]] = {}
        while late := [rank for rank in due if rank not in messages]:
            rank, why = late[0], None
            if (message := self._take(due[rank][0], _POLL_SECONDS)) is None:
                if (call := self._current_call()) and call.id != leader:
                    why = "another rank 0 has begun"
                elif not all(alive := self._are_alive([due[each][1] for each in late])):
                    rank = late[alive.index(False)]
                    why = f"rank {rank} has gone"
                elif time.monotonic() > self._sent_at + SILENCE_SECONDS:
                    self._put_again()
            if why and (message := self._take(due[rank][0], 0)) is None:
                seat = self._seat
                raise Unavailable(f"step {seat.step} of {seat.name!r} was cut short: {why}")
            if message is not None:
                messages[rank] = message
        return messages

    def _put_again(self) -> None:
        try:
            self._put(self._sent)
        except Full as error:  # The first may have been read, and the set be published.
            raise Unavailable(
                f"the outcome of step {self._seat.step} is unknown: {error}"
            ) from error

    def _current_call(self, wait: float = 0.0) -> _Call | None:
        stored = self._client.get(self._call, wait=wait)
        return None if stored is None else _Call(*json.loads(stored))

    def _is_alive(self, rank_id: str) -> bool:
        return self._client.contains(self._key(rank_id, "alive"))

    def _are_alive(self, rank_ids: list[str]) -> list[bool]:
        return self._client.contains_many([self._key(each, "alive") for each in rank_ids])

    def _check_for_dead(self, absent: list[int]) -> None:
        """Raises if one of these ranks came to this step, and died before it was met."""
        if time.monotonic() < self._began + SILENCE_SECONDS:
            return
        stored = self._client.get_many([self._came_key(rank) for rank in absent])
        came = {r: _Call(*json.loads(each)) for r, each in zip(absent, stored, strict=True) if each}
        for rank, call in came.items():
            if call.step == self._own_call.step and not self._is_alive(call.id):
                raise self._missed(f"rank {rank} has gone")

    def _missed(self, why: str) -> Unavailable:
        return Unavailable(
            f"step {self._seat.step} of {self._seat.name!r} was not published: {why}"
        )

    @contextlib.contextmanager
    def _alive(self) -> Iterator[None]:
        key, came = self._key(self._id, "alive"), self._came_key(self._seat.rank)
        heartbeat = Heartbeat.start(self._client, key, SILENCE_SECONDS, self._seat.wait)
        try:
            with heartbeat:
                self._put({came: self._own_call})
                yield
        finally:
            if not self._is_inherited():
                with own_steps(Unavailable):
                    self._client.remove_many([came, key])


class Leader(_Rank):
    """Rank 0. An error that leaves `session()` is passed on to the other ranks."""

    def __init__(self, client: Client, seat: Seat) -> None:
        super().__init__(client, seat)
        self._joined: dict[int, _Join] = {}
        self._awaited = "orders"

    @contextlib.contextmanager
    def session(self) -> Iterator["Leader"]:
        with self._alive() if self._seat.world_size > 1 else contextlib.nullcontext():
            try:
                yield self
            except BaseException as error:
                if not self._is_inherited():
                    self._put_error(self._keys(self._awaited), error)
                raise

    def _keys(self, topic: str) -> list[str]:
        return [self._key(self._joined[rank].id, topic) for rank in sorted(self._joined)]

    def gather_offers(self, own: Offer | str) -> list[Offer]:
        """Every rank's, in order. A refusal is raised once all have come to be told of it."""
        if self._seat.world_size > 1:
            self._call_ranks()
        offers = []
        for rank in range(self._seat.world_size):
            offer = self._joined[rank].offer if rank else own
            if isinstance(offer, str):
                raise InvalidArgument(f"the state of rank {rank} was refused: {offer}")
            offers.append(Offer.from_json(offer) if rank else offer)
        return offers

    def _call_ranks(self) -> None:
        seat = self._seat
        joins = {rank: self._key(self._id, rank) for rank in range(1, seat.world_size)}
        self._put({self._call: self._own_call})
        try:
            while absent := [rank for rank in joins if rank not in self._joined]:
                if time.monotonic() > self._deadline:
                    raise self._missed(f"ranks {absent} did not come within {seat.timeout:g} s")
                alive = self._client.contains_many(self._keys("alive"))
                if not all(alive):
                    raise self._missed(f"rank {sorted(self._joined)[alive.index(False)]} has gone")
                self._check_for_dead(absent)
                found = self._client.get_many([joins[rank] for rank in absent], wait=_POLL_SECONDS)
                self._admit(
                    {r: _Join(*json.loads(j)) for r, j in zip(absent, found, strict=True) if j}
                )
        finally:
            if not self._is_inherited():
                with own_steps(Unavailable):
                    if (call := self._current_call()) and call.id == self._id:
                        self._client.remove(self._call)
                    self._client.remove_many(joins.values())

    def _admit(self, joins: dict[int, _Join]) -> None:
        seat, step = self._seat, self._seat.step or 0
        self._joined |= {rank: join for rank, join in joins.items() if join.step == step}
        for rank, join in joins.items():
            if join.step > step:
                raise self._missed(f"rank {rank} has gone on to step {join.step}")
            if join.step < step:
                self._turn_away(rank, join, f"it has gone on to {step}")
            elif join.world_size != seat.world_size:
                raise InvalidArgument(
                    f"world_size is {seat.world_size}, but {join.world_size} on {rank}"
                )

    def _turn_away(self, rank: int, join: _Join, why: str) -> None:
        error = Unavailable(f"step {join.step} was not published: {why}")
        self._put_error([self._key(join.id, "orders")], error)
        self._client.remove(self._key(self._id, rank))

    def send_orders(self, ticket: str, orders: list[Orders]) -> None:
        messages = [{"ticket": ticket, "orders": each} for each in orders[1:]]
        self._put(dict(zip(self._keys("orders"), messages, strict=True)))
        self._awaited = "version"

    def await_written(self) -> list[Written]:
        """What the other ranks have written, in order."""
        due = {
            rank: (self._key(join.id, "written"), join.id) for rank, join in self._joined.items()
        }
        messages = self._await(dict(sorted(due.items())), self._id)
        return [Written(**messages[rank]) for rank in sorted(messages)]

    def send_version(self, version: int) -> None:
        """The set is published whatever happens here. A rank that is not told is left in doubt."""
        with own_steps(Error):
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
                if self._writer is not None and not self._is_inherited():
                    if not self._reported:
                        self._put_error([self._key(self._id, "written")], error)
                    with own_steps(Unavailable):
                        self._writer.withdraw()
                raise

    def join(self, offer: Offer | str, baseline: Baseline | None = None) -> tuple[Writer, Orders]:
        """Answers each call that appears, since the first may be for an earlier step."""
        seat, key = self._seat, self._key(self._id, "orders")
        answered: _Call | None = None
        while True:
            # Its answer may have been replaced by one for an earlier step, which was turned away.
            stands = answered and self._client.contains(self._key(answered.id, seat.rank))
            call = self._current_call(0 if answered else _POLL_SECONDS)
            alive = answered is not None and self._is_alive(answered.id)
            is_due = call and not (stands and call.id == self._led_by) and self._is_alive(call.id)
            new = call if is_due else None
            if (message := self._take(key, _POLL_SECONDS if alive and not new else 0)) is not None:
                break
            if new:
                answered, self._led_by = new, new.id
                join = _Join(*self._own_call, seat.world_size, offer)
                self._put({self._key(new.id, seat.rank): join})
            elif answered and answered.step == self._own_call.step and not alive:
                raise self._missed("rank 0 has gone")
            # A leader that has taken down its call is placing the arrays.
            elif time.monotonic() > self._deadline and not (alive and call is None):
                raise self._missed(f"not every rank came within {seat.timeout:g} s")
            elif not alive:
                answered, self._led_by = None, ""
                self._check_for_dead([0])
                time.sleep(_POLL_SECONDS if call else 0)
        self._writer = Writer.open(
            self._client, seat.name, message["ticket"], seat.rank, seat.wait, baseline
        )
        return self._writer, Orders(*message["orders"])

    def await_version(self, written: Written) -> int:
        self._reported = True
        self._put({self._key(self._id, "written"): written._asdict()})
        key = self._key(self._id, "version")
        return int(self._await({0: (key, self._led_by)}, self._led_by)[0]["version"])
