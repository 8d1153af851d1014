"""The package's exceptions. A failure is never reported as a miss."""

from typing import Any


class Error(Exception):
    """The base of every error that a call can raise, except `TypeError`."""

    __slots__ = ("_returned_reads",)

    reason: str | None = None
    """The cause, for programs, if the class does not say all. A batch has its first failure's."""

    value: Any = None
    """With the reason "read_unconfirmed", what the call would have returned for that key.

    The nodes may no longer have it, and another reader may have it too.
    """

    @property
    def results(self) -> list[Any] | None:
        """From a batch call: each item's result in order, with an `Error` for each that failed.

        The values in it count towards their objects' `reads` only if this is used.
        """
        results: list[Any] | None = self.__dict__.get("results")
        if reads := getattr(self, "_returned_reads", None):
            reads.count(results)
        return results

    @results.setter
    def results(self, results: list[Any] | None) -> None:
        self.__dict__["results"] = results
        self._returned_reads = None

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy cannot count reads, so it is without the values that have yet to count."""
        state = dict(self.__dict__)
        if reads := getattr(self, "_returned_reads", None):
            state["results"] = results = [*state["results"]]
            for place in reads.places():
                results[place] = Unavailable(
                    "the value was left for the next get: its batch raised"
                )
        return type(self), self.args, state


class Full(Error):
    """There is no room, and nothing was stored. The message says what holds the memory."""


class LeaseInvalid(Error):
    """The lease ended, or its node did. Discard what was read under it."""


class Unavailable(Error):
    """No answer came within the timeout. A write may or may not have happened."""


class InvalidArgument(Error, ValueError):
    """The call can never succeed as made."""


class Unauthorized(Error):
    """The client and the node do not hold the same secret."""
