"""Lies about values with one copy."""

from .tools import find, lie


@lie("calls claim", "N6 one copy")
def value_with_one_copy_misses(ops, events):
    ops[:] = [{**find(ops, promise="N6 one copy", holds=True)[0], "holds": False}]
