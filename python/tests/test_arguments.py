"""An argument that could be misread is refused, and the call does nothing."""

import asyncio
import math

import numpy as np
import pytest
import torch

import leasehold
from leasehold import aio, local, tensors
from waiting import reads_left

COUNTS = {
    "reads": lambda c, n: c.put("key", b"y", reads=n),
    "batch reads": lambda c, n: c.put_many({"key": b"y"}, reads=n),
    "awaited reads": lambda c, n: c._prepare_put("key", b"y", reads=n),
    "offset": lambda c, n: c.get_into("key", bytearray(1), n),
    "lease offset": lambda c, n: c.lease("key").read_into(bytearray(1), n),
    "offsets": lambda c, n: c.read_many([c.lease("key")], [bytearray(1)], [n]),
    "cursor": lambda c, n: c.list("", n),
    "limit": lambda c, n: c.list(limit=n),
    "queue limit": lambda c, n: c.queue("q", limit=n),
    "deliveries": lambda c, n: c.queue("q", max_deliveries=n),
    "take": lambda c, n: c.queue("q").take(n),
}
TIMES = {
    "put wait": lambda c, t: c.put("key", b"y", wait=t),
    "ttl": lambda c, t: c.put("key", b"y", ttl=t),
    "get wait": lambda c, t: c.get("key", wait=t),
    "tensors wait": lambda c, t: tensors.get_many(c, [], wait=t),
    "lease wait": lambda c, t: c.lease_many(["key"], wait=t),
    "timeout": lambda _, t: leasehold.Client("127.0.0.1:1", timeout=t),
}
NOT_NUMBERS = [True, False, np.True_, torch.tensor(True), "2", b"2", np.str_("2"), -1, math.nan]
NOT_NUMBERS += [np.timedelta64(2, "ns"), np.complex64(2), np.array("2")]
NOT_WHOLE = [2.5, np.float32(2.5), torch.tensor(2.5), math.inf, 1 << 64]
OTHERS = {
    "empty prefix": lambda c: c.remove_prefix(""),
    "empty bytes prefix": lambda c: c.remove_prefix(b""),
    "key for keys": lambda c: c.remove_many("key"),
    "key for tensors' keys": lambda c: tensors.get_many(c, "key"),
    "key for tensors' items": lambda c: tensors.put_many(c, ["ab"]),
    "set of keys": lambda c: c.get_many_into({"key", "other"}, [bytearray(1), bytearray(1)]),
    "set of leases": lambda c: c.read_many({c.lease("key")}, [bytearray(1)]),
    "set of offsets": lambda c: c.read_many([c.lease("key")], [bytearray(1)], {0}),
    "dict of offsets": lambda c: c.read_many([c.lease("key")], [bytearray(1)], {0: 5}),
    "few buffers": lambda c: c.get_many_into(["key", "other"], [bytearray(1)]),
    "word for a flag": lambda c: c.put("key", b"y", if_absent="no"),
    "coroutine": lambda _: asyncio.run(aio.call(asyncio.sleep, 0)),
    "list for an option": lambda _: local.node(segment=["a"], threads=0).__enter__(),
}


def assert_refused(client, call, *arguments):
    client.put("key", b"x", reads=1)
    with pytest.raises((TypeError, leasehold.InvalidArgument)):
        call(client, *arguments)
    assert client.get("key") == b"x"


@pytest.mark.parametrize("name", COUNTS)
def test_a_count_is_a_whole_number(client, name):
    for wrong in NOT_NUMBERS + NOT_WHOLE:
        assert_refused(client, COUNTS[name], wrong)
    for right in (2, np.int32(2), np.array(2), torch.tensor(2)):
        client.put("key", b"xyz")
        COUNTS[name](client, right)


@pytest.mark.parametrize("name", TIMES)
def test_a_time_is_a_number_of_seconds(client, name):
    for wrong in NOT_NUMBERS:
        assert_refused(client, TIMES[name], wrong)
    for right in (2, 2.5, math.inf, np.float32(2.5), torch.tensor(2.5)):
        client.put("key", b"x")
        TIMES[name](client, right)


@pytest.mark.parametrize("name", OTHERS)
def test_other_arguments_that_could_be_misread(client, name):
    assert_refused(client, OTHERS[name])


def test_a_batch_is_not_read_into_one_scratch_buffer(client):
    scratch = memoryview(bytearray(8))
    client.put_many({"a": b"1", "b": b"2"}, reads=1)
    with pytest.raises(leasehold.InvalidArgument, match="same memory"):
        client.get_many(["a", "b"], allocate=lambda size: scratch[:size], decode=bytes)
    assert reads_left(client) == {"a": 1, "b": 1}


def test_remove_all_removes_every_key(client):
    client.put_many({"a": b"1", "b": b"2"}, keep=True)
    assert client.remove_all() == 2
    assert reads_left(client) == {}


def test_a_batch_of_tensors_keeps_the_later_value_of_a_key(client):
    tensors.put_many(client, [("key", np.zeros(1 << 20)), (b"key", np.ones(1))])
    assert tensors.get(client, "key").tolist() == [1]


def test_an_option_of_none_is_left_at_its_default():
    with local.node("16MiB", lease_ttl=None) as node:
        assert leasehold.Client(node.addresses).put("key", b"x")
