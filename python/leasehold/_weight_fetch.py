"""One rank's fetch: waits for a set, holds it, and reads it once the other ranks hold the same."""

import contextlib
import time
from collections.abc import Callable, Iterator
from typing import Any

from leasehold import _shared_errors
from leasehold._errors import InvalidArgument, LeaseInvalid, Unavailable
from leasehold._native import Client, Snapshot
from leasehold._targets import Into, Targets
from leasehold._tree import Layout
from leasehold._weight_index import Index
from leasehold._weight_reader import Reading, Runs

AllGather = Callable[[Any], list[Any]]

_ATTEMPTS = 100
_AGAIN = 0  # A vote that is no version.


@contextlib.contextmanager
def errors_shared(all_gather: AllGather) -> Iterator[None]:
    """An error becomes this rank's next vote, so that the others raise too."""
    try:
        yield
    except Exception as error:
        all_gather(_shared_errors.describe(error, otherwise=InvalidArgument))
        raise


class Fetch:
    def __init__(self, client: Client, name: str, into: Into, all_gather: AllGather) -> None:
        self._client = client
        self._name = name
        self._into = into
        self._all_gather = all_gather
        self._chosen: tuple[Index, Reading] | None = None
        self._begun = False  # Some rank may have written.

    def run(self, newer_than: int, deadline: float) -> tuple[int, Any, Index] | None:
        """The version, the state and the index."""
        try:
            return self._run(newer_than, deadline)
        except InvalidArgument as error:
            if not self._begun:
                raise
            raise Unavailable(f"the fetch of {self._name!r} ended part way: {error}") from error

    def _run(self, newer_than: int, deadline: float) -> tuple[int, Any, Index] | None:
        in_targets = newer_than
        for attempt in range(_ATTEMPTS):
            with contextlib.ExitStack() as stack:
                with errors_shared(self._all_gather):
                    wait = max(deadline - time.monotonic(), 0)
                    held = Snapshot.hold(
                        self._client,
                        self._name,
                        newer_than,
                        wait,
                        self._choose,
                        attempt > 0,
                        None if self._into.given is None else in_targets,
                    )
                    if held is not None:
                        stack.enter_context(held)
                    fill = self._prepare(held) if held is not None else None
                versions = self._agree(held and (held.version() if fill else _AGAIN))
                if versions == {None} and self._begun:
                    raise Unavailable(f"the weights {self._name!r} were removed during the fetch")
                if versions == {None}:
                    return None
                newer_than = deadline = 0  # If one rank needs the current set, all read it.
                if held is None or fill is None or len(versions) > 1:
                    continue
                assert self._chosen is not None
                version, (index, _) = held.version(), self._chosen
                self._begun, in_targets, state, whole = True, 0, None, False
                with errors_shared(self._all_gather), contextlib.suppress(LeaseInvalid):
                    state, whole = fill(), True
                    in_targets = version
            if self._agree(whole) == {True}:
                return version, state, index
        raise Unavailable(f"the weights {self._name!r} could not be read in {_ATTEMPTS} attempts")

    def _prepare(self, held: Snapshot) -> Callable[[], Any] | None:
        """Whatever may refuse the fetch comes before the vote. None if it must hold again."""
        assert self._chosen is not None
        (index, chosen), targets = self._chosen, self._into.look()
        reading = Reading.of(index, targets.form) if targets else chosen
        if targets:
            self._rehearse(reading, targets, index)
        if reading.ranges == chosen.ranges:
            with contextlib.suppress(LeaseInvalid):
                return reading.prepare(held, targets)
        return None

    def _rehearse(self, reading: Reading, targets: Targets, index: Index) -> None:
        """Builds what the fetch gives back. That needs the publisher's classes, and can fail."""
        try:
            Layout(index.metadata, []).build([])
            self._into.to_load(reading.unread_state(targets))
        except (TypeError, ValueError, RuntimeError, LookupError) as error:
            raise InvalidArgument(f"the weights {self._name!r} cannot be built: {error}") from error

    def _agree(self, vote: object) -> set[object]:
        votes = self._all_gather(vote)
        for failure in (each for each in votes if isinstance(each, list | tuple)):
            raise _shared_errors.rebuild(failure, "another rank's fetch failed: ")
        return set(votes)

    def _choose(self, sizes: list[int], index: bytes) -> list[Runs] | str:
        """Touches none of the caller's arrays, since the set may never be published."""
        try:
            decoded = Index.decode(index, sizes)
            self._into.expect(decoded.layout)
            targets = self._into.targets()
            self._chosen = decoded, Reading.of(decoded, targets.form if targets else None)
        except InvalidArgument as error:
            return str(error)
        return self._chosen[1].ranges
