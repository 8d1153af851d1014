"""How a case tells the runner its outcome. Python's own code for an exception is none of these."""

from enum import IntEnum


class Exit(IntEnum):
    PASSED = 0
    BUG = 10
    SETUP_FAILED = 11
    MISSED_MOMENT = 12
    NEEDS_ROOT = 13
    WORSE_THAN_KNOWN = 14
