"""What a session records of a lease decides which later reads the checker allows."""

from types import SimpleNamespace

import pytest

from . import values
from .record import Recorder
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
