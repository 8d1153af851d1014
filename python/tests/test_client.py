import array
import ast
import math
import os
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import leasehold
from leasehold import local
from waiting import kill, once_available, until, until_total

MIB = 1 << 20


@pytest.mark.parametrize("size", [0, 1, 8192, 8193, 5 * MIB + 3])
def test_get_gives_what_was_put(any_client, size):
    data = os.urandom(size)
    any_client.put("key", data)
    assert type(any_client.get("key")) is bytes
    assert any_client.get(b"key") == data
    assert any_client.get("other") is None


def test_put_takes_any_buffer_in_c_order(client):
    grid = np.arange(24, dtype=np.int32).reshape(4, 6)
    record = np.zeros(2, [("O", "i4")])
    for data in [bytearray(b"ab"), array.array("d", [1.5]), grid, grid.T, grid[:, ::2], record]:
        client.put("key", data)
        assert client.get("key") == memoryview(data).tobytes()
    client.put("key", (b"head", grid))
    assert client.get("key") == b"head" + grid.tobytes()


def test_versions_rise_and_if_absent_leaves_a_key_alone(client):
    first = client.put("key", b"1", if_absent=True)
    assert client.put("key", b"2", if_absent=True) is None
    assert client.get("key") == b"1"
    assert client.put("key", b"3") > first


def test_get_into_reads_any_range(any_client):
    any_client.put("key", b"0123456789")
    buffer = bytearray(4)
    assert (any_client.get_into("key", buffer, 3), buffer) == (4, b"3456")
    assert (any_client.get_into("key", buffer, offset=8), buffer[:2]) == (2, b"89")
    assert any_client.get_into("other", buffer) is None


def test_retention_options_reach_the_node(client):
    client.put("kept", b"x", keep=True)
    client.put("twice", b"x", reads=2)
    client.put("brief", b"x", ttl=0.05)
    until(lambda: not client.contains("brief"))
    assert {o.key: (o.keep, o.reads_left) for o in client.scan()} == {
        "kept": (True, 0),
        "twice": (False, 2),
    }
    assert [client.get("twice"), client.get("twice")] == [b"x", b"x"]
    until(lambda: not client.contains("twice"))


def test_batches_give_a_result_for_each_key_in_order(any_client):
    assert len(any_client.put_many({"a": b"1", b"b": b"22"})) == 2
    any_client.put_many((key, b"") for key in ["c"])
    keys = ["b", "none", "a", "c", "b"]
    assert any_client.get_many(iter(keys)) == [b"22", None, b"1", b"", b"22"]
    assert any_client.get_many(keys[:2], allocate=bytearray) == [bytearray(b"22"), None]
    assert any_client.contains_many(keys) == [True, False, True, True, True]
    buffers = [bytearray(2) for _ in keys]
    assert any_client.get_many_into(keys, buffers) == [2, None, 1, 0, 2]
    assert buffers[0] == b"22"
    assert any_client.remove_many(["a", "none"]) == [True, False]
    assert any_client.get_many([]) == any_client.put_many({}) == []


def test_a_failed_item_raises_and_carries_the_other_results(client):
    client.put("filler", bytes(48 * MIB), keep=True)
    items = {"a": b"1", "big": bytes(32 * MIB), "b": b"2"}
    with pytest.raises(leasehold.Full, match="1 of 3 items failed, first item 1") as raised:
        client.put_many(items)
    assert [type(result) for result in raised.value.results] == [int, leasehold.Full, int]
    assert isinstance(client.put_many(items, return_exceptions=True)[1], leasehold.Full)
    assert raised.value.reason == raised.value.results[1].reason == "memory"
    assert pickle.loads(pickle.dumps(raised.value)).reason == "memory"
    assert leasehold.Full("raised by a program").reason is None
    found = client.get_many(["a", "k" * 1025, "big"], return_exceptions=True)
    assert [type(item) for item in found] == [bytes, leasehold.InvalidArgument, type(None)]


def test_a_dead_node_is_an_error_and_never_a_miss(node):
    client = leasehold.Client(node.addresses, timeout=0.1)
    once_available(lambda: client.put("key", b"x"))
    kill(node)
    for call in [client.get, client.lease, client.contains, lambda key: client.get_many([key])]:
        with pytest.raises(leasehold.Unavailable):
            call("key")


def test_a_failed_allocation_raises_and_consumes_nothing(client):
    def refuse(size):
        raise MemoryError(size)

    client.put("key", b"abc", reads=1)
    with pytest.raises(MemoryError):
        client.get_many(["key"], allocate=refuse)
    with pytest.raises(leasehold.InvalidArgument, match="exactly"):
        client.get_many(["key"], allocate=lambda size: bytearray(size - 1))
    assert client.get("key") == b"abc"


def test_waits_end_when_the_key_or_the_room_appears(client):
    client.put("filler", bytes(48 * MIB), keep=True)
    with ThreadPoolExecutor() as pool:
        get = pool.submit(client.get, "key", wait=math.inf)
        put = pool.submit(client.put, "key", bytes(32 * MIB), wait=60)
        until_total(client, "key_waiters", 1)
        until_total(client, "room_waiters", 1)
        assert client.remove("filler")
        assert put.result() is not None
        assert len(get.result()) == 32 * MIB


def test_listing_pages_through_a_prefix_and_its_keys_can_be_used(client):
    keys = [f"step/{i}" for i in range(2500)]
    client.put_many(dict.fromkeys([*keys, b"step/\xff", "other"], b"xy"))
    page = client.list("step/", limit=10)
    assert page.next is not None
    found = [*client.scan("step/")]
    assert sorted(info.key for info in found) == sorted([*keys, "step/\udcff"])
    assert {info.size for info in found} == {2}
    assert all(client.contains_many(info.key for info in found))
    assert client.remove_prefix("step/") == 2501


BAD_CALLS = {
    TypeError: [
        lambda c: c.get(1),
        lambda c: c.get(None),
        lambda c: c.get(bytearray(b"key")),
        lambda c: c.put("key", "text"),
        lambda c: c.put("key", None),
        lambda c: c.put("key", np.array([object()])),
        lambda c: c.put("key", b"", reads=1.5),
        lambda c: c.get_many("key"),
        lambda c: c.put_many(["ab"]),
        lambda c: c.get_into("key", b"read-only"),
        lambda c: c.read_many([None], [bytearray(1)]),
        lambda c: c.release("token"),
        lambda c: leasehold.Lease(),
    ],
    leasehold.InvalidArgument: [
        lambda c: c.get("k" * 1025),
        lambda c: c.get("\ud800"),
        lambda c: c.get("key", wait=-1),
        lambda c: c.get("key", wait=math.nan),
        lambda c: c.put("key", b"", reads=0),
        lambda c: c.put("key", b"", reads=1 << 32),
        lambda c: c.put("key", b"", ttl=0),
        lambda c: c.put("key", bytes(65 * MIB)),
        lambda c: c.get_into("key", bytearray(1), -1),
        lambda c: c.get_into("key", np.zeros((2, 2)).T),
        lambda c: c.get_many_into(["a", "b"], [bytearray(1)]),
        lambda c: c.admin({"op": "unknown"}),
        lambda c: leasehold.Client("no-port"),
        lambda c: leasehold.Client("127.0.0.1:1", transport="rdma"),
        lambda c: leasehold.Client("127.0.0.1:1", timeout=0),
    ],
}


def test_bad_arguments_raise_and_change_nothing(client):
    client.put("key", b"kept")
    for error, calls in BAD_CALLS.items():
        for call in calls:
            with pytest.raises(error):
                call(client)
    assert client.get("key") == b"kept"


def test_the_secret_comes_from_an_argument_or_a_file(tmp_path):
    file = tmp_path / "secret"
    file.write_text("correct horse battery staple\n")
    file.chmod(0o600)
    with local.node("16MiB", secret_file=file) as node:
        leasehold.Client(node.addresses, secret_file=file).put("key", b"x")
        assert leasehold.Client(node.addresses, secret=file.read_text().strip()).get("key") == b"x"
        assert leasehold.Client(node.addresses, secret=file.read_text()).get("key") == b"x"
        assert leasehold.Client(node.addresses, secret=file.read_bytes()).get("key") == b"x"
        with pytest.raises(leasehold.InvalidArgument, match="white space"):
            leasehold.Client(node.addresses, secret=" " * 20)
        with pytest.raises(leasehold.Unauthorized):
            leasehold.Client(node.addresses, secret="a wrong secret, long enough").get("key")


def test_a_named_client_that_never_releases_shows_in_the_statistics(node, client):
    client.put("key", b"x")
    old = leasehold.Client(node.addresses, name="old-sampler", release=False)
    assert old.get("key") == b"x"
    (row,) = [each for each in client.stats()[0]["clients"] if each["name"] == "old-sampler"]
    assert (row["grants"], row["releases"], row["leased_bytes"]) == (1, 0, 1)


def test_clients_and_errors_can_be_pickled(client):
    client.put("key", b"x")
    assert pickle.loads(pickle.dumps(client)).get("key") == b"x"
    with pytest.raises(leasehold.InvalidArgument) as raised:
        client.get_many(["key", "k" * 1025])
    assert pickle.loads(pickle.dumps(raised.value)).results[0] == b"x"


def test_a_closed_client_refuses_calls_and_its_leases_live_on(client):
    client.put("key", b"x")
    lease = client.lease("key")
    client.close()
    with pytest.raises(leasehold.InvalidArgument, match="closed"):
        client.get("key")
    assert lease.read() == b"x"


def test_calls_leak_no_references(client):
    key, data, buffer = "".join(["k", "ey"]), os.urandom(64), bytearray(64)
    before = [sys.getrefcount(item) for item in (key, data, buffer)]
    client.put(key, data)
    client.put_many({key: (data, buffer)})
    client.get_many_into([key], [buffer])
    client.read_many(client.lease_many([key]), [buffer])
    assert [sys.getrefcount(item) for item in (key, data, buffer)] == before
    value = client.get(key)
    assert sys.getrefcount(value) == 2
    buffer.clear()  # Refused while any export is open.


def test_the_stubs_name_all_that_the_extension_has():
    stubs = ast.parse(Path(leasehold.__file__).with_name("_native.pyi").read_text())
    declared = {
        item.name: {
            member.name for member in item.body if not getattr(member, "name", "_").startswith("_")
        }
        for item in stubs.body
        if isinstance(item, ast.ClassDef) and not item.name.startswith("_")
    }
    assert declared == {
        cls.__name__: {name for name in vars(cls) if not name.startswith("_")}
        for cls in vars(leasehold._native).values()
        if isinstance(cls, type) and not cls.__name__.startswith("_")
    }


def test_the_package_works_without_importing_pytorch(node):
    script = f"""
import sys, numpy, leasehold.aio, leasehold.tensors, leasehold.weights
client = leasehold.Client({node.addresses!r})
leasehold.weights.publish(client, "policy", {{"w": numpy.ones(3)}})
assert leasehold.weights.fetch(client, "policy").state["w"].sum() == 3
assert "torch" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_client_says_which_transport_it_has_and_why():
    with local.node("16MiB") as node:
        (near,) = leasehold.Client(node.addresses).transports()
        (far,) = leasehold.Client(node.addresses, transport="tcp").transports()
    assert near == {"address": node.addresses, "transport": "shm", "reason": ""}
    assert (far["transport"], far["reason"]) == ("tcp", "the client's transport is set to tcp")
