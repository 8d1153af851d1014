"""Lists and dicts, which are encoded in C++."""

import contextlib

import pytest

import leasehold
from leasehold import _native, tensors

NEST = {"a": [None, True, False, -1, 1 << 40, 0.5], 2: ("é", b"x")}


def stored(value):
    return b"".join(tensors.encode_parts(value))


def test_the_stored_format_is_fixed():
    packed = bytes.fromhex(
        "0902000000 060100000061 0706000000 00 02 01 03ffffffff 040000000000010000"
        "05000000000000e03f 0302000000 0802000000 0602000000c3a9 0a"
    )
    assert _native._pack(NEST, lambda *_: None) == packed
    assert _native._unpack(packed, [b"x"]) == NEST


def test_scalars_at_the_edges_come_back_as_items_and_as_keys():
    edges = [sign * (1 << bits) + by for bits in (31, 63) for sign in (1, -1) for by in (-1, 0, 1)]
    for each in [*edges, "", "\0", "\ud800", "x" * 9999, -0.0, float("nan"), (), (1, "a"), b"k"]:
        value = [each, {"first": b"1", each: each, "last": b"2"}]
        assert repr(tensors.decode(stored(value))) == repr(value)


def test_damage_gives_a_value_or_invalid_argument():
    whole, refused = stored(NEST), 0
    for at in range(len(whole)):
        with pytest.raises(leasehold.InvalidArgument):
            tensors.decode(whole[:at])
        for byte in [*range(12), 255]:
            refused += 1
            with contextlib.suppress(leasehold.InvalidArgument):
                tensors.decode(whole[:at] + bytes([byte]) + whole[at + 1 :])
                refused -= 1
    assert refused > len(whole)
    with pytest.raises(ValueError, match="damaged"):
        _native._unpack(b"\7\1\0\0\0" * 1_000_000 + b"\0", [])


@pytest.mark.parametrize("value", [[b"a", b"b"], {1: b"a", 2: b"b"}])
def test_a_container_that_changes_meanwhile_is_refused(value):
    own = value.copy()
    with pytest.raises(RuntimeError, match="changed"):
        _native._pack(own, lambda *_: own.clear())
