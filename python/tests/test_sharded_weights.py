import itertools
import os
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

import leasehold
from leasehold import _weight_ranks, weights
from leasehold.weights import Shard
from waiting import total, until, until_total

MATRIX = np.arange(48.0).reshape(6, 8)


def rows(array, rank, ranks):
    first, last = (len(array) * each // ranks for each in (rank, rank + 1))
    return Shard(array[first:last], array.shape, [first] + [0] * (array.ndim - 1))


def together(*calls):
    """What each gave or raised."""
    with ThreadPoolExecutor(len(calls)) as pool:
        jobs = [pool.submit(call) for call in calls]
        return [job.exception() or job.result() for job in jobs]


def publisher(client, state, rank, ranks=2, step=1, run="first", **options):
    return lambda: weights.publish(
        client, "policy", state, step=step, rank=rank, world_size=ranks, run=run, **options
    )


def publish_all(client, states, **options):
    ranks = len(states)
    return together(
        *(publisher(client, each, i, ranks, **options) for i, each in enumerate(states))
    )


def half(step, rank):
    return {"w": rows(MATRIX + step, rank, 2)}


@st.composite
def reshardings(draw):
    shape = draw(st.lists(st.integers(1, 7), min_size=1, max_size=4))

    def spans(size, most):
        cuts = sorted(draw(st.lists(st.integers(0, size), max_size=most)))
        return [*itertools.pairwise([0, *cuts, size])]

    cut = draw(st.sets(st.integers(0, len(shape) - 1), max_size=2))
    grid = itertools.product(*(spans(size, int(d in cut)) for d, size in enumerate(shape)))
    return shape, [*grid], [draw(st.sampled_from(spans(size, 2))) for size in shape]


@settings(max_examples=60, deadline=None, suppress_health_check=[*HealthCheck])
@given(reshardings(), st.sampled_from([7, 64, 1 << 20]), st.sampled_from(["int16", "int64"]))
def test_any_block_can_be_fetched_from_any_grid(any_client, monkeypatch, case, shard_bytes, dtype):
    monkeypatch.setattr(weights, "_SHARD_BYTES", shard_bytes)
    shape, grid, wanted = case
    whole = np.arange(np.prod(shape), dtype="int16").reshape(shape)

    def shard(array, spans):
        return Shard(array[tuple(slice(*span) for span in spans)], shape, [at for at, _ in spans])

    versions = publish_all(any_client, [{"w": shard(whole, spans)} for spans in grid])
    target = shard(np.full(shape, -1, dtype), wanted)
    target.data = target.data.copy()
    assert {weights.fetch(any_client, "policy", into={"w": target}).version} == {*versions}
    assert np.array_equal(target.data, shard(whole, wanted).data)
    assert np.array_equal(weights.fetch(any_client, "policy").state["w"], whole)


@pytest.mark.parametrize("parts", [2, 3, 8])
@pytest.mark.parametrize("axis", [0, 1])
def test_a_sampler_moves_little_more_than_it_keeps(node, client, parts, axis):
    model = {i: torch.randn(384, 768) for i in range(12)}
    publish_all(client, [{i: rows(w, rank, 4) for i, w in model.items()} for rank in range(4)])
    size = model[0].shape[axis] // parts
    kept = {i: w.narrow(axis, size, size) for i, w in model.items()}
    offset = [size * (axis == 0), size * (axis == 1)]
    into = {i: Shard(torch.zeros(w.shape), model[i].shape, offset) for i, w in kept.items()}
    remote = leasehold.Client(node.addresses, transport="tcp")
    weights.fetch(remote, "policy", into=into)
    torch.testing.assert_close({i: each.data for i, each in into.items()}, kept, rtol=0, atol=0)
    assert 1 <= total(client, "fetched_bytes") / sum(w.nbytes for w in kept.values()) <= 1.1


def test_stages_with_different_tensors_make_one_set(client):
    first, second = torch.nn.Linear(2, 3), torch.nn.Linear(3, 2)
    stages = [torch.nn.ModuleDict(each).state_dict() for each in ({"a": first}, {"b": second})]
    publish_all(client, stages)
    torch.testing.assert_close(weights.fetch(client, "policy").state, stages[0] | stages[1])


def test_a_set_is_unseen_until_its_last_rank_is_in(client):
    with ThreadPoolExecutor() as pool:
        first = pool.submit(publisher(client, half(1, 0), 0))
        assert weights.fetch(client, "policy", wait=0.3) is None
        assert publisher(client, half(1, 1), 1)() == first.result()
    assert np.array_equal(weights.fetch(client, "policy").state["w"], MATRIX + 1)
    weights.remove(client, "policy")
    assert not [info.key for info in client.scan("policy") if "/.after/" not in info.key]


@pytest.mark.parametrize("skipper", [0, 1])
def test_a_rank_that_misses_a_step_costs_that_step_alone(client, skipper):
    other = 1 - skipper

    def both_steps():
        with pytest.raises(leasehold.Unavailable, match="gone on to"):
            publisher(client, half(1, other), other)()
        assert weights.fetch(client, "policy") is None
        return publisher(client, half(2, other), other, step=2)()

    versions = together(both_steps, publisher(client, half(2, skipper), skipper, step=2))
    found = weights.fetch(client, "policy")
    assert versions == [found.version] * 2
    assert found.step == 2 and np.array_equal(found.state["w"], MATRIX + 2)


@pytest.mark.parametrize("rank", [0, 1])
def test_a_rank_that_is_left_alone_gives_up(client, rank):
    with pytest.raises(leasehold.Unavailable, match=r"within 0\.2 s"):
        publisher(client, half(1, rank), rank, timeout=0.2)()
    assert not [*client.scan("policy")]


@pytest.mark.parametrize("run", ["first", "other"])
@pytest.mark.parametrize("dead", [0, 1])
def test_a_rank_of_a_killed_run_has_no_part_in_the_same_step_of_the_next(client, dead, run):
    if (pid := os.fork()) == 0:
        publisher(client, half(99, dead), dead, run=run)()
        os._exit(1)
    until(lambda: any(client.scan("policy/.call" if dead == 0 else "policy/.ranks/")))
    os.kill(pid, 9)
    os.waitpid(pid, 0)
    with ThreadPoolExecutor() as pool:
        early = pool.submit(publisher(client, half(1, 1 - dead), 1 - dead))
        assert weights.fetch(client, "policy", wait=0.3) is None
        assert publisher(client, half(1, dead), dead)() == early.result()
    assert np.array_equal(weights.fetch(client, "policy").state["w"], MATRIX + 1)


def test_ranks_of_two_runs_never_make_one_set(client):
    errors = together(
        publisher(client, half(1, 0), 0, timeout=1),
        publisher(client, half(99, 1), 1, run="other", timeout=1),
    )
    assert [type(error) for error in errors] == [leasehold.Unavailable] * 2
    assert weights.fetch(client, "policy") is None


def test_two_runs_publish_one_step_side_by_side(client):
    versions = together(
        *(publisher(client, half(run, i), i, run=str(run)) for i in (0, 1) for run in (1, 2))
    )
    assert versions[:2] == versions[2:]
    last = versions.index(max(versions)) + 1
    assert np.array_equal(weights.fetch(client, "policy").state["w"], MATRIX + last)


@pytest.mark.parametrize("run", [None, "", 7])
def test_ranks_must_name_their_run(client, run):
    with pytest.raises(leasehold.InvalidArgument, match="run"):
        publisher(client, half(1, 0), 0, run=run)()


@pytest.mark.parametrize("dead", [0, 1])
def test_a_rank_that_dies_before_the_other_has_come_is_missed(client, monkeypatch, dead):
    monkeypatch.setattr(_weight_ranks, "SILENCE_SECONDS", 1.0)
    if (pid := os.fork()) == 0:
        _weight_ranks.Leader._admit = _weight_ranks.Follower._take = lambda *_: os._exit(0)
        publisher(client, {}, dead)()
    os.waitpid(pid, 0)
    until(lambda: not any(info.key.endswith("/alive") for info in client.scan("policy/")))
    with pytest.raises(leasehold.Unavailable, match=f"rank {dead} has gone"):
        publisher(client, {}, 1 - dead, timeout=10)()
    assert publish_all(client, [half(1, 0), half(1, 1)])[0] > 0


def test_a_rank_answers_again_if_a_stranger_took_its_place(client, monkeypatch):
    get_many = leasehold.Client.get_many

    def after_the_stranger(self, keys, **options):
        if "/.ranks/" in keys[0]:
            monkeypatch.undo()
            until(lambda: client.remove(keys[0]))
        return get_many(self, keys, **options)

    monkeypatch.setattr(leasehold.Client, "get_many", after_the_stranger)
    versions = publish_all(client, [half(1, 0), half(1, 1)], timeout=5)
    assert versions == [weights.fetch(client, "policy").version] * 2


def test_a_child_that_is_forked_in_a_publish_leaves_it_to_its_parent(client, monkeypatch):
    def fork_and_write(*arguments):
        if (pid := os.fork()) == 0:
            raise SystemExit
        os.waitpid(pid, 0)
        write(*arguments)

    def rank(number):
        try:
            return publisher(client, half(1, number), number)()
        except SystemExit:
            os._exit(0)

    write = weights.write_stream
    monkeypatch.setattr(weights, "write_stream", fork_and_write)
    versions = together(lambda: rank(0), lambda: rank(1))
    assert versions == [weights.fetch(client, "policy").version] * 2


@pytest.mark.parametrize("dead", [0, 1])
def test_a_rank_that_dies_while_a_third_is_awaited_is_missed(client, monkeypatch, dead):
    monkeypatch.setattr(_weight_ranks, "SILENCE_SECONDS", 1.0)
    if (pid := os.fork()) == 0:
        publisher(client, {}, dead, ranks=3)()
        os._exit(1)
    with ThreadPoolExecutor() as pool:
        other = pool.submit(publisher(client, {}, 1 - dead, ranks=3, timeout=30))
        until(lambda: any(info.key.endswith("/1") for info in client.scan("policy/.ranks/")))
        os.kill(pid, 9)
        os.waitpid(pid, 0)
        with pytest.raises(leasehold.Unavailable, match=f"rank {dead} has gone"):
            other.result()


def test_a_receipt_that_runs_out_before_rank_0_has_written_comes_again(client, monkeypatch):
    monkeypatch.setattr(_weight_ranks, "SILENCE_SECONDS", 2.0)
    await_written = _weight_ranks.Leader.await_written

    def late(leader):
        until(lambda: any(client.remove_many(leader._keys("written"))))
        until(lambda: all(client.contains_many(leader._keys("written"))))
        return await_written(leader)

    monkeypatch.setattr(_weight_ranks.Leader, "await_written", late)
    versions = publish_all(client, [half(1, 0), half(1, 1)])
    assert versions == [weights.fetch(client, "policy").version] * 2


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("wrong", [Shard(MATRIX, [6, 8], [1, 0]), object()])
def test_one_ranks_refusal_is_every_ranks(client, rank, wrong):
    states = [half(1, 0), half(1, 1), {}]
    states[rank] = {"w": wrong}
    errors = publish_all(client, states, timeout=20)
    assert isinstance(errors.pop(rank), leasehold.InvalidArgument | TypeError)
    for error in errors:
        assert isinstance(error, leasehold.InvalidArgument) and "['w']" in str(error)
    votes = []
    with pytest.raises((leasehold.InvalidArgument, TypeError)):
        weights.fetch(client, "policy", into={"w": wrong}, group=lambda v: votes.append(v) or [v])
    assert [kind for kind, _ in votes] == ["InvalidArgument"]


@pytest.mark.parametrize("as_shards", [False, True])
def test_replicas_that_differ_in_one_element_are_refused(client, as_shards):
    one, other = np.zeros((2, 64, 64))
    other[33, 7] = 1
    states = [{"w": one}, {"w": other}]
    if as_shards:
        states = [{"w": rows(each, i, 2)} for each in (one, other) for i in (0, 1)]
    for error in publish_all(client, states):
        assert isinstance(error, leasehold.InvalidArgument)
        assert "['w'] differs between ranks" in str(error)
    assert not [*client.scan("policy/.s")]


def test_a_rank_that_has_the_current_set_reads_it_with_one_that_does_not(client):
    version = weights.publish(client, "policy", {"w": MATRIX})
    votes = iter([version, version, True])
    found = weights.fetch(client, "policy", newer_than=version, group=lambda v: [v, next(votes)])
    assert found.version == version and np.array_equal(found.state["w"], MATRIX)


@pytest.mark.parametrize("dead", [0, 1])
def test_a_rank_that_dies_as_it_writes_leaves_the_old_set(client, monkeypatch, dead):
    monkeypatch.setattr(_weight_ranks, "SILENCE_SECONDS", 1.0)
    publish_all(client, [half(1, 0), half(1, 1)])
    if (pid := os.fork()) == 0:
        weights.write_stream = lambda *_: os._exit(0)
        publisher(client, half(2, dead), dead, step=2)()
    with pytest.raises(leasehold.Unavailable, match=f"rank {dead} has gone"):
        publisher(client, half(2, 1 - dead), 1 - dead, step=2)()
    os.waitpid(pid, 0)
    assert weights.fetch(client, "policy").step == 1
    publish_all(client, [half(3, 0), half(3, 1)], step=3)
    assert len({info.key.split("/")[2] for info in client.scan("policy/.sets/")}) == 1


@pytest.mark.parametrize(
    ("second", "cause"),
    [
        (Shard(MATRIX[4:], [6, 8], [4, 0]), "cover 40 of its 48"),
        (Shard(MATRIX[2:], [6, 8], [2, 0]), "overlap"),
        (Shard(MATRIX[3:], [7, 8], [3, 0]), "on rank 1"),
        (Shard(MATRIX[3:].astype(int), [6, 8], [3, 0]), "on rank 1"),
        ("a name", "cover 24 of its 48"),
    ],
)
def test_shards_that_do_not_fit_together_are_refused_on_every_rank(client, second, cause):
    for error in publish_all(client, [half(0, 0), {"w": second}]):
        assert isinstance(error, leasehold.InvalidArgument)
        assert "['w']" in str(error) and cause in str(error)
    assert not [*client.scan("policy/.s")]


def test_one_half_is_never_taken_for_the_whole(client):
    for error in publish_all(client, [{"w": MATRIX[:3]}, {"w": MATRIX[3:]}]):
        assert "['w'] differs between ranks" in str(error)
    with pytest.raises(leasehold.InvalidArgument, match="cover 24 of its 48"):
        weights.publish(client, "policy", half(0, 0))
    with pytest.raises(leasehold.InvalidArgument, match="need a step"):
        weights.publish(client, "policy", half(0, 0), rank=0, world_size=2)
    with pytest.raises(leasehold.InvalidArgument, match="outside"):
        weights.publish(client, "policy", {"w": Shard(MATRIX, [6, 8], [1, 0])})
    assert weights.fetch(client, "policy") is None


def test_the_ranks_of_a_sampler_get_one_version_while_newer_ones_come(client):
    barrier, votes, done = threading.Barrier(3), [None] * 3, threading.Event()

    def sample(rank):
        def all_gather(vote):
            votes[rank] = vote
            barrier.wait(60)
            everyone = [*votes]
            barrier.wait(60)
            return everyone

        into, seen = {"w": rows(np.zeros((6, 8)), rank, 3)}, [0]
        for _ in range(30):
            new = weights.fetch(
                client, "policy", into=into, newer_than=seen[-1], wait=60, group=all_gather
            )
            assert np.array_equal(into["w"].data, rows(MATRIX + new.step, rank, 3).data)
            seen.append(new.version)
        done.set()
        return seen

    def train():
        for step in itertools.takewhile(lambda _: not done.is_set(), range(100_000)):
            weights.publish(client, "policy", {"w": MATRIX + step}, step=step)

    _, *seen = together(train, *(lambda rank=rank: sample(rank) for rank in range(3)))
    assert seen[0] == seen[1] == seen[2] and len({*seen[0]}) == 31


def test_one_ranks_mismatch_stops_its_whole_group_before_any_writes(client):
    weights.publish(client, "policy", {"w": MATRIX})
    into = {"w": np.zeros((6, 8))}
    with pytest.raises(leasehold.InvalidArgument, match="another rank"):
        weights.fetch(client, "policy", into=into, group=lambda own: [own, ["InvalidArgument", ""]])
    assert not into["w"].any()


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float64, torch.int32])
def test_into_casts_as_load_state_dict_does(client, dtype):
    source = {"w": torch.randn(5, 3) * 100}
    weights.publish(client, "policy", source)
    into = {"w": torch.zeros(5, 3, dtype=dtype)}
    weights.fetch(client, "policy", into=into)
    assert torch.equal(into["w"], source["w"].to(dtype))


@pytest.mark.parametrize(
    "wrong", [{"b": torch.zeros(3)}, {"c": torch.zeros(2)}, {"b": np.zeros(2)}]
)
def test_a_mismatch_is_named_before_anything_is_written(client, wrong):
    weights.publish(client, "policy", {"a": torch.ones(2), "b": torch.ones(2)})
    into = {"a": torch.zeros(2), **wrong}
    with pytest.raises(leasehold.InvalidArgument, match=f"'{next(iter(wrong))}'"):
        weights.fetch(client, "policy", into=into)
    assert not into["a"].any()


def test_tied_and_replicated_tensors_are_stored_and_sent_once(node, client):
    tied, replicated = torch.randn(1024, 512), torch.randn(1024, 512)
    states = [{"in": rows(tied, i, 2), "out": rows(tied, i, 2), "all": replicated} for i in (0, 1)]
    publish_all(client, states)
    assert total(client, "payload_bytes") < 2.01 * tied.nbytes
    into = {"in": torch.zeros(1024, 512), "out": torch.zeros(1024, 512)}
    weights.fetch(leasehold.Client(node.addresses, transport="tcp"), "policy", into=into)
    assert total(client, "fetched_bytes") < 1.01 * tied.nbytes
    assert torch.equal(into["in"], tied) and torch.equal(into["out"], tied)
    state = weights.fetch(client, "policy").state
    assert state["in"].data_ptr() == state["out"].data_ptr()


def test_offsets_that_are_stored_once_fill_each_of_their_names(client):
    offsets = torch.arange(4)
    weights.publish(client, "policy", {name: {"offsets": offsets} for name in "ab"})
    into = {name: {"offsets": torch.zeros_like(offsets)} for name in "ab"}
    weights.fetch(client, "policy", into=into)
    assert all(torch.equal(each["offsets"], offsets) for each in into.values())


def test_a_set_carries_its_step_and_metadata(client):
    weights.publish(client, "policy", {"w": MATRIX}, step=7, metadata={"lr": (1e-3, None)})
    found = pickle.loads(pickle.dumps(weights.fetch(client, "policy")))
    version, state = found
    assert (found.step, found.metadata) == (7, {"lr": (1e-3, None)})
    assert version > 0 and np.array_equal(state["w"], MATRIX)
    for wrong in ["x" * 70_000, MATRIX]:
        with pytest.raises((leasehold.InvalidArgument, TypeError), match="metadata"):
            weights.publish(client, "policy", {}, metadata=wrong)


def test_a_set_with_a_ttl_goes_by_itself_and_is_never_seen_in_part(client):
    publish_all(client, [half(1, 0), half(1, 1)], ttl=1.5)
    assert weights.fetch(client, "policy").step == 1
    until(lambda: weights.fetch(client, "policy") is None)
    until_total(client, "objects", 0)
    assert sum(info.size for info in client.scan("policy")) < 300
    weights.remove(client, "policy")
    until_total(client, "objects", 0)


def test_a_set_that_is_never_finished_leaves_a_waiting_sampler_untouched(client):
    version = weights.publish(client, "policy", {"w": MATRIX})
    if (pid := os.fork()) == 0:
        _weight_ranks.Leader.await_written = lambda _: os._exit(0)
        weights.publish(client, "policy", {"w": MATRIX + 1})
    into = {"w": MATRIX.copy()}
    assert weights.fetch(client, "policy", into=into, newer_than=version, wait=1) is None
    os.waitpid(pid, 0)
    assert np.array_equal(into["w"], MATRIX)


def test_publish_and_fetch_leave_storage_resizable(client):
    source, target = torch.ones(8), torch.zeros(8)
    weights.publish(client, "policy", {"w": source})
    weights.fetch(client, "policy", into={"w": target})
    for tensor in (source, target):
        assert tensor.untyped_storage().resize_(0).nbytes() == 0
