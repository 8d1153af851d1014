"""Publishers and samplers of one set of weights, which is recorded as one kept key's value.

Half of the publishers use deltas. So a set also has a matrix that differs little from any other's,
and that follows from the set's number alone.
"""

import random
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from leasehold import Client, Unavailable, weights

from . import values
from .record import Fields

if TYPE_CHECKING:
    from .workload import Load

_TENSORS = 9
_MATRIX = np.frombuffer(values.make(0, 1 << 20), np.uint8).reshape(1024, 1024)


def _matrix_of(number: int) -> Any:
    matrix = _MATRIX.copy()
    matrix.ravel()[np.random.default_rng(number).integers(matrix.size, size=5000)] += 1
    return matrix


class _Sampler:
    """Keeps some columns of the matrix from one fetch to the next."""

    def __init__(self, columns: int) -> None:
        self._own = np.zeros_like(_MATRIX[:, :columns])
        self._version = 0

    def fetch(self, client: Client, name: str) -> Any:
        """After an error it still names its last version, though it may hold parts of two."""
        into = {"matrix": weights.Shard(self._own, _MATRIX.shape, (0, 0))}
        if not (new := weights.fetch(client, name, into=into, newer_than=self._version, wait=0.1)):
            return weights.fetch(client, name)
        self._version = new.version
        return new


def _streamed(client: Client, name: str) -> Any:
    if (stream := weights.stream(client, name)) is None:
        return None
    try:
        whole = weights.Weights(stream.version, dict(stream))
    except Unavailable as error:
        if "stream it again" not in str(error):
            raise
        return _streamed(client, name)
    whole.step, whole.metadata = stream.step, stream.metadata
    return whole


def _joined(fetched: Any) -> Fields:
    if fetched is None:
        return {"status": "miss"}
    matrix = fetched.state["matrix"]
    if not np.array_equal(matrix, _matrix_of(fetched.step)[:, : matrix.shape[1]]):
        return {"status": "corrupt", "size": fetched.metadata}
    if fetched.state["0"] is None:
        return {
            "status": "ok",
            "value": fetched.step,
            "size": fetched.metadata,
            "version": fetched.version,
        }
    data = b"".join(fetched.state[str(n)].tobytes() for n in range(_TENSORS))
    return values.identify(data) | {"version": fetched.version}


def _publish(load: "Load", name: str, size: int, deltas: int, is_streamed: bool) -> None:
    number = load.writer.next_number()
    parts = np.array_split(np.frombuffer(values.make(number, size), np.uint8), _TENSORS)
    whole = {"matrix": _matrix_of(number)} | {str(n): part for n, part in enumerate(parts)}
    state = iter(whole.items()) if is_streamed else whole
    load.writer.record(
        "put",
        [(name, {"value": number, "size": size, "keep": True, "spread": True})],
        lambda: [
            weights.publish(
                load.writer.client, name, state, step=number, metadata=size, wait=1, deltas=deltas
            )
        ],
        lambda version: {"status": "ok", "version": version},
    )


def publish_and_fetch(load: "Load", rng: random.Random) -> None:
    name = f"{load.group}/policy"
    readers: list[Any] = [weights.fetch, _streamed, _Sampler(1024).fetch, _Sampler(333).fetch]

    def fetch() -> Sequence[Any]:
        """A set that has lost a shard is a miss, so it needs a counted loss, and must last."""
        try:
            return [rng.choice(readers)(load.writer.client, name)]
        except Unavailable as error:
            if "lost a shard" not in str(error):
                raise
            return [None]

    for _ in load.paced(4):
        if rng.random() < 0.15:
            size, deltas = rng.randint(1 << 20, values.MAX_SIZE), rng.choice([0, 2])
            for step in range(rng.randint(2, 6) if deltas else 1):
                _publish(load, name, 1000 if step else size, deltas, size % 2 == 0)
        else:
            load.writer.record("get", [(name, {"spread": True})], fetch, _joined)
