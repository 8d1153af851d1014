"""A case's log, and the ways in which it ends."""

import os
import sys
import time
import traceback
from pathlib import Path

import leasehold

from ..exits import Exit

CONTROL = "--control" in sys.argv
_BEGAN = time.monotonic()


def say(*words):
    """A role's words go to its case, and so come with no time."""
    when = [] if "--role" in sys.argv else [f"[{time.monotonic() - _BEGAN:5.1f}]"]
    print(*when, *words, flush=True)


def _end(outcome, text):
    print(text, flush=True)
    os._exit(outcome)  # Whatever threads still run.


def verdict(bug, figure):
    _end(Exit.BUG if bug else Exit.PASSED, figure)


def allow_only(counts, *kinds):
    """Fails the case whatever its mark, if the bug has done more than it is known to."""
    if set(counts) - set(kinds):
        _end(Exit.WORSE_THAN_KNOWN, f"only {kinds} are known, and it gave {dict(counts)}")


def setup_failed(why):
    _end(Exit.SETUP_FAILED, f"set-up failed: {why}")


def missed_moment(why):
    """The trigger came too early or too late, so there is nothing to judge."""
    _end(Exit.MISSED_MOMENT, f"the trigger missed its moment: {why}")


def needs_root():
    """For a case that takes another user's identity, which a user namespace has none of."""
    if int(Path("/proc/self/uid_map").read_text().split()[2]) == 1:
        _end(Exit.NEEDS_ROOT, "it needs root")


def until(test, seconds, what=None):
    """Gives the first true result, or else None. With `what`, none is a failed set-up."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            if result := test():
                return result
        except (leasehold.Error, OSError, ValueError):
            pass
        time.sleep(0.1)
    if what:
        setup_failed(f"{what} did not happen within {seconds} s")
    return None


def _raised(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    setup_failed(repr(error))


sys.excepthook = _raised
