"""What must happen as the interpreter ends.

A child of `multiprocessing` ends by `os._exit`, so its clients must finish their work before that.

Before Python 3.12, any allocation in native code may run the collector, and so a finalizer. A
daemon thread that is in one at exit is unwound through that code without the GIL, and crashes. So
the collector is kept out of daemon threads.
"""

import atexit
import contextlib
import gc
import os
import sys
import threading
import time

from leasehold._native import _finish_owed_work

_LONGEST_WAIT_SECONDS = 1.0  # A finalizer may block for ever.


def _end_automatic_collections() -> None:
    """The interpreter still makes its own last ones."""
    if len(sys._current_frames()) == 1:
        return
    gc.set_threshold(0)
    until = time.monotonic() + _LONGEST_WAIT_SECONDS
    while _is_collecting() and time.monotonic() < until:
        time.sleep(0.001)


def _is_collecting() -> bool:
    """No collection starts beside another."""
    phases: list[str] = []

    def note(phase: str, _: object) -> None:
        phases.append(phase)

    gc.callbacks.append(note)
    try:
        gc.collect(0)
    finally:
        gc.callbacks.remove(note)
    return "start" not in phases


def _finish_work_with_the_child() -> None:
    """The only hooks that such a child runs, and that it has not cleared, are `threading`'s."""
    with contextlib.suppress(RuntimeError):  # The parent was ending.
        threading._register_atexit(_finish_owed_work)  # type: ignore[attr-defined]


def _is_a_child() -> bool:
    """A child imports the main module before it learns of its parent."""
    process = sys.modules.get("multiprocessing.process")
    return process is not None and (
        process.parent_process() is not None or hasattr(process.current_process(), "_inheriting")
    )


def prepare() -> None:
    if _is_a_child():
        _finish_work_with_the_child()
    os.register_at_fork(after_in_child=_finish_work_with_the_child)
    if sys.version_info < (3, 12):
        atexit.register(_end_automatic_collections)
