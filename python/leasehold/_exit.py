"""Keeps the collector out of daemon threads while the interpreter ends.

Before Python 3.12, any allocation in native code may run the collector, and so a finalizer. A
daemon thread that is in one at exit is unwound through that code without the GIL, and crashes.
"""

import atexit
import gc
import sys
import time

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


def prepare() -> None:
    if sys.version_info < (3, 12):
        atexit.register(_end_automatic_collections)
