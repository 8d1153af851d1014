"""Whole features with a job's secret, in the clear and with TLS."""

import multiprocessing
import os
import pickle
import signal
import threading

import numpy as np
import pytest

import leasehold
from leasehold import local, weights
from waiting import until

SECRET = "correct horse battery staple"


@pytest.fixture(scope="module")
def with_tls(tmp_path_factory):
    path = tmp_path_factory.mktemp("secrets") / "secret"
    path.write_text(SECRET)
    return {"secret_file": path, "require_tls": "true", "threads": 2}


@pytest.fixture(scope="module", params=["node with no secret", "cluster with TLS"])
def access(request, with_tls):
    alone = request.param == "node with no secret"
    with local.node() if alone else local.cluster(**with_tls) as running:
        yield running.addresses, None if alone else SECRET


@pytest.fixture
def operator(access):
    with leasehold.Client(access[0], secret=access[1]) as client:
        yield client
        for prefix in client.jobs():
            client.remove_job(prefix)


@pytest.fixture
def c(access, operator):
    with leasehold.Client(access[0], secret=operator.create_job("own/", limit=1 << 30)) as client:
        yield client


def test_objects_groups_and_listings(c):
    sizes = [0, 100, 70_000, 600_000, 20 << 20]
    values = {f"own/{size}": os.urandom(size) for size in sizes}
    values |= {f"own/{{group}}/{n}": os.urandom(9000) for n in range(200)}
    c.put_many(values, reads=1)
    assert {info.key for info in c.scan("own/")} == set(values)
    assert c.get_many(list(values)) == list(values.values())
    assert not list(c.scan("own/"))
    c.put_many(values, keep=True)
    assert c.remove_prefix("own/") == len(values)


def test_queues(c):
    q = c.queue("own/rollouts", limit=64 << 20)
    value = os.urandom(300_000)
    q.put(value)
    for part in "ab":
        q.put(value, item="prompt", part=part, parts=2)
    with q.take(2, at_least=2, wait=30) as batch:
        assert sorted(batch.values, key=len) == [{"a": value, "b": value}, value]
    q.put(value)
    q.clear()
    assert q.stats()["ready"] == 0


def test_weights_with_deltas(c):
    state = {"w": np.random.default_rng().random(2 << 20, np.float32)}
    into, version = {"w": np.zeros_like(state["w"])}, None
    for step in range(3):
        state["w"][step] += 1
        weights.publish(c, "own/policy", state, step=step, deltas=4)
        version = weights.fetch(c, "own/policy", into=into, newer_than=version).version
        assert np.array_equal(into["w"], state["w"])


def test_save_and_load(c, tmp_path):
    value = os.urandom(1 << 20)
    c.put("own/key", value, keep=True)
    c.save("own/", tmp_path / "own")
    c.remove("own/key")
    c.load(tmp_path / "own")
    assert c.get("own/key") == value
    with pytest.raises(leasehold.Unauthorized):
        c.save("other/", tmp_path / "other")


@pytest.mark.parametrize(
    "call",
    [
        lambda c: c.get("other/key", wait=1),
        lambda c: c.lease("other/key"),
        lambda c: c.contains("other/key"),
        lambda c: c.put("other/key", b""),
        lambda c: c.put("other/key", bytes(8 << 20), wait=1),
        lambda c: c.put_many({"other/{group}/1": b"", "other/{group}/2": b""}),
        lambda c: c.remove("other/key"),
        lambda c: c.remove_prefix("o"),
        lambda c: c.remove_all(),
        lambda c: list(c.scan("")),
        lambda c: c.queue("other/q").put(b""),
        lambda c: c.queue("other/q", limit=1 << 20).put(b""),
        lambda c: c.queue("other/q").put(b"", item="i", part="p", parts=2),
        lambda c: c.queue("other/q").take(1, wait=1),
        lambda c: c.queue("other/q").stats(),
        lambda c: c.queue("other/q").clear(),
        lambda c: weights.publish(c, "other/policy", {"w": np.zeros(1)}),
        lambda c: weights.fetch(c, "other/policy", wait=1),
        lambda c: c.create_job("new/", limit=1 << 20),
        lambda c: c.remove_job("other/"),
    ],
)
def test_what_is_outside_is_unauthorized(operator, c, call):
    operator.put("other/key", b"value")
    with pytest.raises(leasehold.Unauthorized):
        call(c)
    assert operator.get("other/key") == b"value"
    assert c.get("own/key") is None


def test_figures_name_nothing_outside(operator, c):
    operator.create_job("hidden/", limit=1 << 20)
    operator.queue("hidden/q").put(b"")
    c.queue("own/q").put(b"")
    assert list(c.jobs()) == ["own/"]
    assert "hidden" not in str(c.stats())
    assert "own/q" in str(c.stats())


def test_a_pickle_has_only_the_jobs_rights(c):
    with pickle.loads(pickle.dumps(c)) as copy, pytest.raises(leasehold.Unauthorized):
        copy.get("other/key")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_children_connect_though_they_were_forked_beside_handshakes(c):
    done = threading.Event()
    pickled = pickle.dumps(c)

    def connect():
        while not done.is_set():
            with pickle.loads(pickled) as other:
                other.contains("own/key")

    thread = threading.Thread(target=connect)
    thread.start()
    try:
        for n in range(50):
            context = multiprocessing.get_context("fork")
            child = context.Process(target=c.put, args=(f"own/{n}", b""), daemon=True)
            child.start()
            child.join(30)
            assert c.contains(f"own/{n}")
    finally:
        done.set()
        thread.join()


def test_a_job_goes_on_through_a_failover(with_tls):
    with (
        local.cluster(4, "64MiB", **with_tls) as nodes,
        leasehold.Client(nodes.addresses, secret=SECRET) as operator,
        leasehold.Client(nodes.addresses, secret=operator.create_job("own/", limit=1 << 30)) as c,
    ):
        values = {f"own/{n}": os.urandom(100_000) for n in range(100)}
        c.put_many(values, keep=True)
        os.kill(nodes.pids[0], signal.SIGKILL)
        until(lambda: not all(node["up"] for node in c.stats()))
        assert c.get_many(list(values)) == list(values.values())
        assert c.remove_prefix("own/") == len(values)  # This takes range tombstones.
