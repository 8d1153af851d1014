"""A checkpoint engine for verl, called "leasehold". verl imports this module by its entry point.

Every trainer rank is handed each whole tensor, so the first publishes and the others only take part
in the gathering. Each sync has an id, and a sampler loads nothing but the set that carries it.
"""

import asyncio
import collections
import contextlib
import time
import uuid
from collections.abc import AsyncIterator, Iterable
from typing import Any

from verl.checkpoint_engine.base import CheckpointEngine, CheckpointEngineRegistry

from leasehold import _settings, aio, weights
from leasehold._errors import Error, Unavailable
from leasehold._native import Client
from leasehold._own_steps import own_steps

try:
    from verl.utils.device import get_device_name, get_torch_device
except ImportError:  # Since 0.11.
    from verl.utils.distributed.device import get_device_name, get_torch_device

__all__ = ["LeaseholdCheckpointEngine"]

_RETRY_SECONDS = 0.5
_SETTINGS = {
    **_settings.OF_A_CLIENT,
    **_settings.OTHERS_OF_A_CLIENT,
    "prefix": _settings.text,
    "wait": _settings.seconds,
    "sync_timeout": _settings.positive_seconds,
}


class LeaseholdCheckpointEngine(CheckpointEngine):  # type: ignore[misc]
    """Its settings are `checkpoint_engine.engine_kwargs.leasehold`. The rest go to `Client`."""

    support_publish_weights = True  # The trainer goes on while the samplers read.

    def __init__(self, bucket_size: int, is_master: bool = False, **given: Any) -> None:
        settings = _settings.read("engine_kwargs.leasehold", given, _SETTINGS)
        self._prefix: str = settings.pop("prefix", "verl")
        self._wait: float = settings.pop("wait", 60.0)
        self._sync_timeout: float = settings.pop("sync_timeout", 1800.0)
        self._client = Client(**settings)
        patient = settings | {"timeout": self._sync_timeout}
        self._publisher = Client(**patient) if is_master else None
        self._name = ""

    def prepare(self) -> dict[str, Any]:
        return {}

    @classmethod
    def build_topology(
        cls, actor_wg_world_size: int, rollout_world_size: int, metadata: list[Any]
    ) -> tuple[dict[str, list[Any]], dict[str, list[Any]]]:
        sync = uuid.uuid4().hex
        return {"sync": [sync] * actor_wg_world_size}, {"sync": [sync] * rollout_world_size}

    def init_process_group(self, sync: str) -> None:
        self.finalize()  # A sync that failed was never finalized.
        self._name = f"{self._prefix}/{sync}"

    def finalize(self) -> None:
        name, self._name = self._name, ""
        if self._publisher and name:
            with own_steps(Unavailable):  # It has a ttl.
                weights.remove(self._client, name)

    async def send_weights(self, weights: Iterable[Any], global_steps: int | None = None) -> None:
        """It runs on the caller's thread, since the iterator makes collective calls."""
        pairs = iter(weights)
        try:
            if self._publisher:  # Its calls outlast an outage, since no tensor comes twice.
                self._publish(self._publisher, pairs, step=global_steps)
        except Exception as error:
            with own_steps(Error):
                self._publish(self._client, {}, metadata=repr(error)[:1000])
            raise
        finally:
            collections.deque(pairs, maxlen=0)

    def _publish(self, client: Client, state: Any, **options: Any) -> None:
        weights.publish(
            client, self._name, state, ttl=self._sync_timeout, wait=self._wait, **options
        )

    async def receive_weights(self, global_steps: int | None = None) -> AsyncIterator[Any]:
        """verl never repeats a sync that a sampler has failed, so this outlasts an outage."""
        device = get_device_name() if get_torch_device().is_available() else "cpu"
        deadline = time.monotonic() + self._sync_timeout
        given: set[Any] = set()
        while True:
            try:
                stream = await aio.consume(
                    weights.stream,
                    self._client,
                    self._name,
                    wait=0 if given else max(deadline - time.monotonic(), 0),
                    device=device,
                    only=lambda name: name not in given,
                )
                with stream or contextlib.nullcontext():
                    for name, value in stream if stream and stream.metadata is None else ():
                        given.add(name)
                        yield name, value
                break
            except Unavailable:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(_RETRY_SECONDS)
        if stream is None and given:
            raise Unavailable("the weights were removed or lost while they were read")
        if stream is None:
            raise Unavailable(f"the trainer published nothing within {self._sync_timeout:g} s")
        if stream.metadata is not None:
            raise Unavailable(f"the trainer could not publish: {stream.metadata}")


CheckpointEngineRegistry.register("leasehold")(LeaseholdCheckpointEngine)
