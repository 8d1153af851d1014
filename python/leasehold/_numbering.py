"""Numbers texts in the order in which any process first asks, with one key for each."""

from collections.abc import Callable

from leasehold._native import Client


class Numbering:
    def __init__(self, client: Client, prefix: str, add: Callable[[str, str], None]) -> None:
        """`add` stores a text under a key, unless that exists."""
        self._client = client
        self._prefix = prefix
        self._add = add
        # No lock guards it: a put may wait for room here, which only a clear would make.
        self._known: tuple[str, ...] = ()

    def number_of(self, text: str) -> int:
        while text not in (texts := self._known):
            if text not in (texts := self.all()):
                self._add(f"{self._prefix}{len(texts)}", text)
        return texts.index(text)

    def text_of(self, number: int) -> str | None:
        texts = known if number < len(known := self._known) else self.all()
        return texts[number] if number < len(texts) else None

    def all(self) -> tuple[str, ...]:
        texts = self._known
        while (text := self._client.get(f"{self._prefix}{len(texts)}")) is not None:
            self._known = texts = (*texts, text.decode())
        return texts
