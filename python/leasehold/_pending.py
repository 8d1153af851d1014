"""Awaits the calls that run on a client's own thread, any number at a time."""

import asyncio
import contextlib
import weakref
from typing import Any

from leasehold import _wait_for
from leasehold._native import _CallScope, _CameLate, _Mailbox, _PendingCall

POLL_SECONDS = 0.002


class Wait(asyncio.Future[None]):
    """A task hears of its cancellation a turn of the loop later. Its call must hear at once, or it
    could land on a write that the canceller makes meanwhile. That holds too if this has been woken,
    and its task has yet to run."""

    call: _PendingCall | _CallScope

    def cancel(self, msg: Any = None) -> bool:
        self.call.cancel()
        return super().cancel(msg)

    def wake(self) -> None:
        if not self.done():
            self.set_result(None)


class _Waker:
    """Wakes the coroutines of one loop when their calls want them. The loop keeps it alive."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.mailbox = _Mailbox()
        self.calls = 0  # That are being awaited.
        self._loop = loop
        self._waiting: dict[int, Wait] = {}
        loop.add_reader(self.mailbox.fileno(), self._wake)

    async def until_ended(self, call: _PendingCall) -> None:
        ended = call.poll_briefly() if self.calls == 1 else call.poll()
        if ended:  # Other tasks get their turn, and can cancel this one, however quick the call.
            await asyncio.sleep(0)
        while not ended:
            woken = self._waiting[id(call)] = Wait(loop=self._loop)
            woken.call = call
            try:
                await woken
            finally:
                del self._waiting[id(call)]
            ended = call.poll()

    def _wake(self) -> None:
        for number in self.mailbox.take():
            if woken := self._waiting.get(number):
                woken.wake()


_wakers: weakref.WeakValueDictionary[int, _Waker] = weakref.WeakValueDictionary()  # By loop.


def _waker_of(loop: asyncio.AbstractEventLoop) -> _Waker:
    if (waker := _wakers.get(id(loop))) is None:
        waker = _wakers[id(loop)] = _Waker(loop)
    return waker


async def result_of(call: _PendingCall, *, waiting: bool, writes: bool) -> Any:
    """Reads count in the step that returns their values, so no cancellation can come between."""
    while True:
        await _run(call, waiting, writes)
        try:
            return call.finish()
        except _CameLate:
            continue


async def _run(call: _PendingCall, waiting: bool, writes: bool) -> None:
    waker = _waker_of(asyncio.get_running_loop())
    call.start(waker.mailbox, id(call), waiting)
    relay = _wait_for.relay_to(call.cancel) if writes else None
    waker.calls += 1
    try:
        await waker.until_ended(call)
        if relay:
            await relay.raise_if_stopped()
    except asyncio.CancelledError:
        call.cancel()
        while not call.poll():
            with contextlib.suppress(asyncio.CancelledError):
                await waker.until_ended(call)
        call.discard()
        raise
    except BaseException:  # The coroutine cannot wait any more.
        call.cancel()
        raise
    finally:
        waker.calls -= 1
        if relay:
            relay.close()
