"""What a session records of a lease decides which later reads the checker allows."""

from types import SimpleNamespace

import pytest

import leasehold

from . import values
from .record import Recorder, read_calls
from .session import Held, Session


@pytest.mark.parametrize("renews", [False, True])
def test_a_read_counts_as_a_grant_only_if_the_token_changed_within_it(tmp_path, renews):
    def read():
        lease.token = b"within" if renews else lease.token
        return values.make(1, 64)

    lease = SimpleNamespace(token=b"first", read=read)
    held = Held("k", lease, {"asked": 1, "granted": 2})
    lease.token = b"before"
    Session(None, Recorder(tmp_path / "a.calls", "a", ""), iter(())).read(held)
    assert (held.facts["granted"] > 2) == renews
    assert held.facts["asked"] == 1


@pytest.mark.parametrize(("skew", "status"), [(0, "ok"), (1, "corrupt")])
def test_a_batch_of_reads_is_judged_by_what_its_buffers_hold(tmp_path, skew, status):
    def read_many(_leases, buffers, offsets, **_):
        buffers[0][:] = values.make(7, 64)[offsets[0] + skew :][:16]
        return [16, leasehold.LeaseInvalid("ended")]

    path = tmp_path / "a.calls"
    session = Session(SimpleNamespace(read_many=read_many), Recorder(path, "a", ""), iter(()))
    part, whole = (Held(key, SimpleNamespace(token=b"", size=64), {}) for key in "ab")
    session.read_many([(part, 9, 16), (whole, 0, 64)])
    assert [call["status"] for call in read_calls(path)] == [status, "invalid"]
    assert not part.verified
    assert not whole.verified
