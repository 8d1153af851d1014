import gc
import os

import numpy as np
import pytest
import torch

import leasehold
from leasehold import local
from waiting import kill, total, until, until_total

DATA = os.urandom(1 << 20)


def test_a_lease_reads_its_own_version_until_released(any_client):
    version = any_client.put("key", DATA)
    with any_client.lease("key") as lease:
        any_client.put("key", b"newer")
        assert (lease.size, lease.version, lease.read()) == (len(DATA), version, DATA)
        assert sum(length for _, length in lease.address) >= len(DATA)
        assert lease.node == any_client.stats()[0]["address"]
        assert 0 < lease.remaining <= 30
        token = lease.token
        lease.renew()
        assert lease.token != token
        part = bytearray(5)
        assert (lease.read_into(part, 7), part) == (5, DATA[7:12])
    lease.release()
    assert lease.remaining == 0
    with pytest.raises(leasehold.LeaseInvalid):
        lease.read()
    assert any_client.lease("other") is None


def test_a_dropped_lease_is_released_and_an_abandoned_one_is_not(node, client):
    client.put_many({"dropped": b"x", "abandoned": b"yy"})
    lease = client.lease("abandoned")
    token = lease.token
    lease.abandon()
    del lease
    client.lease("dropped")
    until_total(client, "releases", 1)
    assert total(client, "leased_bytes") > 0
    other = leasehold.Client(node.addresses)
    for sent in [token, token, b"damaged"]:
        other.release(sent)
    until_total(client, "leased_bytes", 0)


def test_many_leases_are_read_and_released_at_once(any_client):
    any_client.put_many({"a": b"0123", "b": b"4567"})
    leases = any_client.lease_many(["a", "b", "none"])
    buffers = [bytearray(2), bytearray(2)]
    assert any_client.read_many(leases[:2], buffers, [0, 2]) == [2, 2]
    assert buffers == [b"01", b"67"]
    any_client.release_many(leases)
    until_total(any_client, "leased_bytes", 0)
    with pytest.raises(leasehold.LeaseInvalid):
        any_client.read_many(leases[:2], buffers)


def test_a_view_acts_as_read_only_bytes(any_client):
    any_client.put_many({"key": DATA, "empty": b""})
    with any_client.lease("key") as lease, lease.view() as view:
        assert (len(view), bytes(view), view.tobytes()) == (len(DATA), DATA, DATA)
        assert (view[3], view[-4:], view) == (DATA[3], DATA[-4:], DATA)
        assert not np.frombuffer(view, np.uint8).flags.writeable
        with pytest.raises(TypeError):
            memoryview(view)[0] = 0
    with pytest.raises(ValueError, match="closed"):
        bytes(view)
    until_total(any_client, "leased_bytes", 0)
    assert bytes(any_client.lease("empty").view()) == b""


def test_leaving_a_lease_closes_its_views_and_counts_as_a_read(client):
    client.put("key", DATA, reads=1)
    with client.lease("key") as lease:
        view = lease.view()
        assert view.zero_copy
    assert view.closed
    until(lambda: not client.contains("key"))


POINTERS = {
    "memoryview": memoryview,
    "slice": lambda view: view[:],
    "np.frombuffer": lambda view: np.frombuffer(view, np.uint8),
    "np.asarray": np.asarray,
    "np.ndarray": lambda view: np.ndarray(len(view), np.uint8, buffer=view),
    "torch.frombuffer": lambda view: torch.frombuffer(view, dtype=torch.uint8).numpy(),
}


@pytest.mark.filterwarnings("ignore:The given buffer is not writable")
@pytest.mark.parametrize("point_into", POINTERS.values(), ids=POINTERS)
def test_what_points_into_a_view_keeps_its_memory_and_its_lease(node, client, point_into):
    client.put("key", DATA)
    with leasehold.Client(node.addresses) as reader, reader.lease("key") as lease:
        pointer = point_into(lease.view())
    del reader, lease
    gc.collect()
    client.remove("key")
    client.put_many({f"churn/{i}": bytes(1 << 20) for i in range(60)})
    client.put_many({f"more/{i}": bytes(1 << 20) for i in range(10)})
    assert pointer.tobytes() == DATA
    assert total(client, "leased_bytes") > 0
    del pointer
    until_total(client, "leased_bytes", 0)


def test_an_open_view_outlasts_the_ttl():
    with local.node("16MiB", lease_ttl="1s") as node:
        client = leasehold.Client(node.addresses)
        client.put("key", DATA)
        unrenewed = client.lease("key")
        with client.lease("key").view() as view:
            until(lambda: unrenewed.remaining == 0 and total(client, "renewals") > 2)
            assert view == DATA
        with pytest.raises(leasehold.LeaseInvalid):
            unrenewed.read()


def test_leaving_a_view_or_its_lease_fails_if_the_node_died(node, client):
    client.put("key", DATA)
    view, lease = client.lease("key").view(), client.lease("key")
    with pytest.raises(leasehold.LeaseInvalid), lease:
        assert np.frombuffer(lease.view(), np.uint8).tobytes() == DATA
        kill(node)
    with pytest.raises(leasehold.LeaseInvalid), view:
        assert bytes(view[:1]) in (DATA[:1], b"\0")


def test_a_failed_check_does_not_hide_ctrl_c(node, client):
    client.put("key", DATA)
    with pytest.raises(KeyboardInterrupt), client.lease("key").view():
        kill(node)
        raise KeyboardInterrupt


@pytest.mark.parametrize("way", ["closed", "dropped", "outlived its with"])
def test_a_leases_with_checks_for_each_view_that_was_used_unchecked(node, any_client, way):
    any_client.put("key", DATA)
    with pytest.raises(leasehold.LeaseInvalid), any_client.lease("key") as lease:
        view = lease.view()
        array = np.frombuffer(view, np.uint8)
        if way == "closed":
            view.close()
        elif way == "outlived its with":
            with view:
                pass
        del view
        with lease.view():
            pass
        kill(node)
        del array


def test_a_leases_with_does_not_check_again_for_a_view_that_has_passed(node, any_client):
    any_client.put("key", DATA)
    with any_client.lease("key") as lease:
        with lease.view() as view:
            assert view == DATA
        kill(node)
