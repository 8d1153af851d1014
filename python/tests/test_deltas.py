"""Bytes are counted by the node, which the samplers reach by TCP."""

import gc
import os
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

import leasehold
from leasehold import _shards, _weight_deltas, _weight_reader, weights
from leasehold.weights import Shard
from waiting import total, until

SHAPE = (512, 1024)
SET_BYTES = 4 << 20


@pytest.fixture
def client(node):
    with leasehold.Client(node.addresses, transport="tcp") as opened:
        yield opened


def bits(tensor):
    return tensor.contiguous().view(torch.uint8).numpy()


def same(one, other):
    return all(np.array_equal(bits(one[key]), bits(other[key])) for key in one)


class Trainer:
    def __init__(self, client, dtype=torch.bfloat16):
        self.client, self.rng = client, np.random.default_rng(1)
        raw = self.rng.integers(0, 256, (4, SHAPE[0], 2 * SHAPE[1]), np.uint8)  # NaNs among them.
        self.state = {f"w{i}": torch.from_numpy(each).view(dtype) for i, each in enumerate(raw)}

    def train(self, share=0.02):
        for tensor in self.state.values():
            lowest = bits(tensor).reshape(-1)[:: tensor.itemsize]
            lowest += self.rng.random(len(lowest)) < share

    def step(self, share=0.02, **options):
        self.train(share)
        return weights.publish(self.client, "policy", self.state, **{"deltas": 4} | options)


class Sampler:
    def __init__(self, client, state):
        self.client, self.state, self.version = client, state, 0

    @classmethod
    def like(cls, trainer):
        return cls(trainer.client, {key: torch.zeros_like(v) for key, v in trainer.state.items()})

    def fetch(self):
        """Gives the share of a set that it moved."""
        before = total(self.client, "fetched_bytes")
        new = weights.fetch(self.client, "policy", into=self.state, newer_than=self.version)
        self.version = new.version
        return (total(self.client, "fetched_bytes") - before) / SET_BYTES


def stored(client):
    return sum(each.size for each in client.scan("policy")) / SET_BYTES


def await_base(client, put_before):
    until(lambda: total(client, "put_bytes") - put_before >= SET_BYTES)
    until(lambda: stored(client) < 1.25)


def leave_room(client, size):
    client.put("ballast", bytes(total(client, "free_bytes") - size), keep=True)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float8_e4m3fn, torch.float32])
def test_each_step_moves_what_changed_and_a_new_sampler_gets_all(client, dtype):
    trainer = Trainer(client, dtype)
    sampler = Sampler.like(trainer)
    for step in range(13):
        before = total(client, "put_bytes")
        version = trainer.step()
        if step % 5 == 0:
            await_base(client, before)
        assert ((total(client, "put_bytes") - before) / SET_BYTES > 0.05) == (step % 5 == 0)
        assert sampler.fetch() < (0.05 if step else 1.01)
        assert sampler.version == version and same(sampler.state, trainer.state)
        assert same(weights.fetch(client, "policy").state, trainer.state)
        assert stored(client) < 1.25
    weights.remove(client, "policy")
    until(lambda: not [*client.scan("policy")])


def test_a_sampler_catches_up_by_deltas_across_a_new_base(client):
    trainer, samplers = Trainer(client), []
    for _ in range(8):
        trainer.step()
        samplers.append(Sampler.like(trainer))
        samplers[-1].fetch()
    trainer.step()
    for behind, sampler in enumerate(reversed(samplers), 1):
        assert (sampler.fetch() < 0.02 * behind) == (behind <= 4)
        assert same(sampler.state, trainer.state)


@pytest.mark.parametrize("columns", [1024, 256])
@pytest.mark.parametrize("harm", ["one bit", "half written", "another version"])
def test_a_sampler_whose_tensors_are_wrong_gets_the_right_bits(client, harm, columns):
    trainer = Trainer(client)
    own = {key: torch.zeros(SHAPE[0], columns, dtype=torch.bfloat16) for key in trainer.state}
    sampler = Sampler(client, {key: Shard(each, SHAPE, (0, 0)) for key, each in own.items()})
    trainer.step()
    sampler.fetch()
    if harm == "one bit":
        bits(own["w2"])[300, 7] ^= 1
    elif harm == "half written":
        own["w0"].zero_(), own["w1"][:100].zero_()
    else:
        sampler.version = trainer.step()
    for most in (0.1 if harm == "one bit" else 1.1, 0.02):
        trainer.step()
        assert sampler.fetch() < most
        assert same(own, {key: each[:, :columns] for key, each in trainer.state.items()})


def test_tied_strided_and_cast_targets_follow(client):
    trainer = Trainer(client)
    trainer.state["head"] = trainer.state["w0"]
    tied, strided, cast = (Sampler.like(trainer) for _ in range(3))
    tied.state["head"] = tied.state["w0"]
    strided.state["w1"] = strided.state["w1"].t().contiguous().t()
    cast.state["w2"] = cast.state["w2"].float()
    for step in range(3):
        trainer.step()
        for sampler, most in [(tied, 0.03), (strided, 0.03), (cast, 0.35)]:
            assert sampler.fetch() < (most if step else 1.01)
            wanted = {key: trainer.state[key].to(own.dtype) for key, own in sampler.state.items()}
            assert same(sampler.state, wanted)


def test_what_changed_throughout_is_stored_whole_and_only_once(client):
    trainer = Trainer(client)
    sampler = Sampler.like(trainer)
    for share, renewed in [(1, 4), (1, 4), (0.02, 0), (0.02, 3), (0.02, 3), (0, 1), (0, 0), (1, 4)]:
        for tensor in [*trainer.state.values()][:renewed]:
            bits(tensor)[...] = trainer.rng.integers(0, 256, bits(tensor).shape, np.uint8)
        trainer.step(share)
        assert sampler.fetch() < renewed / 4 + 0.02
        assert same(sampler.state, trainer.state)
        assert same(weights.fetch(client, "policy").state, trainer.state)
        if (share, renewed) == (0, 0):  # A shard's new base is due, which a thread stores.
            until(lambda: any(each.key.endswith(".seal") for each in client.scan("policy")))
            until(lambda: stored(client) < 1.06)
        assert stored(client) < 1.06


def test_a_trainer_that_restarts_or_is_overtaken_stores_a_whole_set(node, client):
    first, second = Trainer(client), Trainer(leasehold.Client(node.addresses))
    sampler = Sampler.like(first)
    second.train(1)
    for trainer, is_whole in [(first, 1), (first, 0), (second, 1), (first, 1), (first, 0)]:
        trainer.step()
        assert round(sampler.fetch()) == is_whole and same(sampler.state, trainer.state)
        assert stored(client) < 1.05


@pytest.mark.parametrize("ending", ["/0.3", "/0.d0"])
def test_the_next_publish_mends_a_lost_shard_or_pack(client, ending):
    trainer = Trainer(client)
    trainer.step(), trainer.step()
    keys = [each.key for each in client.scan("policy")]
    client.remove_many([key for key in keys if key.partition("~")[0].endswith(ending)])
    with pytest.raises(leasehold.Unavailable, match="lost a shard"):
        weights.fetch(client, "policy")
    trainer.step()
    assert same(weights.fetch(client, "policy").state, trainer.state)


def test_a_pack_that_gives_other_bits_is_an_error(client):
    trainer = Trainer(client)
    trainer.step(), trainer.step(), trainer.step()
    packs = {each.key: client.get(each.key) for each in client.scan("policy") if ".d0" in each.key}
    one, other = {*packs.values()}
    client.put_many({key: one if own == other else other for key, own in packs.items()}, keep=True)
    with pytest.raises(leasehold.Unavailable, match="checksums"):
        weights.fetch(client, "policy")


def test_deltas_go_on_for_a_while_with_no_room_for_a_new_base(client, monkeypatch):
    monkeypatch.setattr(weights, "_SHARD_BYTES", SET_BYTES)  # So no part of one fits.
    trainer = Trainer(client)
    trainer.step(deltas=2)
    leave_room(client, SET_BYTES // 2)
    for _ in range(5):
        trainer.step(deltas=2, wait=1)
        assert same(weights.fetch(client, "policy").state, trainer.state) and stored(client) < 1.1
    last = {key: each.clone() for key, each in trainer.state.items()}
    with pytest.raises(leasehold.Full):
        trainer.step(deltas=2)
    assert same(weights.fetch(client, "policy").state, last)


def with_a_base_that_waits_for_room(client):
    trainer = Trainer(client)
    trainer.step()
    leave_room(client, SET_BYTES * 3 // 4)
    for _ in range(5):
        trainer.step(wait=600)
    until(lambda: stored(client) > 1.5)
    return trainer


def test_a_trainer_waits_for_no_base_and_keeps_what_was_stored_of_it(client):
    trainer = with_a_base_that_waits_for_room(client)
    sampler = Sampler.like(trainer)
    sampler.fetch()
    before = total(client, "put_bytes")
    trainer.step(wait=600)
    until(lambda: sum(each.key.endswith(".seal") for each in client.scan("policy")) == 2)
    until(lambda: stored(client) < 1.25)
    assert total(client, "put_bytes") - before < 0.7 * SET_BYTES
    assert sampler.fetch() < 0.05 and same(sampler.state, trainer.state)
    assert same(weights.fetch(client, "policy").state, trainer.state)


@pytest.mark.parametrize("is_own", [True, False])
def test_a_remove_ends_a_base_that_is_on_its_way(node, client, is_own):
    with_a_base_that_waits_for_room(client)
    weights.remove(client if is_own else leasehold.Client(node.addresses), "policy")
    until(lambda: not [*client.scan("policy")])


@pytest.mark.parametrize("name", ["policy", b"policy"])
def test_a_remove_frees_the_publishers_copy(client, name):
    Trainer(client).step()
    weights.remove(client, name)
    assert not weights._weight_deltas._baselines[client]


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_child_leaves_its_parents_base_alone(client):
    trainer = with_a_base_that_waits_for_room(client)
    if (child := os.fork()) == 0:
        _weight_deltas.forget(client, "policy")
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
    trainer.step(wait=600)
    assert same(weights.fetch(client, "policy").state, trainer.state)


def test_a_set_with_a_ttl_or_no_deltas_needs_no_other(client):
    trainer = Trainer(client)
    for options in [{"ttl": 600}, {"deltas": 0}]:
        trainer.step(), trainer.step(), trainer.step(**options)
        assert len([*client.scan("policy/.slots/")]) == 1


@pytest.mark.parametrize("deltas", [-1, 257, 1 << 70, True, 2.0, "8", None])
def test_a_bad_number_of_deltas_is_refused(client, deltas):
    with pytest.raises(leasehold.InvalidArgument if type(deltas) is int else TypeError):
        weights.publish(client, "policy", np.zeros(3), deltas=deltas)


@settings(max_examples=25, deadline=None, suppress_health_check=[*HealthCheck], derandomize=True)
@given(st.integers(0, 1 << 32), st.sampled_from([777, 4096, 1 << 20]), st.integers(1, 3))
def test_any_block_follows_any_ranks_through_any_steps(client, monkeypatch, seed, shard, ranks):
    monkeypatch.setattr(weights, "_SHARD_BYTES", shard)
    rng = np.random.default_rng(seed)
    whole = rng.integers(0, 256, (rng.integers(3, 400), 401), np.uint8)
    edges = np.sort(rng.integers(0, np.add(whole.shape, 1), (3, 2, 2)), axis=1)
    boxes = [np.s_[0:, 0:], *(tuple(map(slice, *each)) for each in edges)]
    parts = [Shard(whole[box].copy(), whole.shape, [s.start for s in box]) for box in boxes]
    samplers = [Sampler(client, {"w": part}) for part in parts]

    def publish(rank, step, extra):
        first, end = (len(whole) * each // ranks for each in (rank, rank + 1))
        state = {"w": Shard(whole[first:end], whole.shape, (first, 0)), "extra": bytes(extra)}
        where = {"rank": rank, "world_size": ranks, "run": str(seed), "step": step}
        return weights.publish(client, "policy", state, deltas=2, **where)

    for step in range(9):
        whole += rng.random(whole.shape) < rng.choice([0, 0.01, 0.1])
        whole[rng.integers(4 * len(whole)) :] += 1
        extra = rng.choice([0, 0, 0, 1, 5000])
        with ThreadPoolExecutor(ranks) as pool:
            assert len({*pool.map(publish, range(ranks), [step] * ranks, [extra] * ranks)}) == 1
        assert np.array_equal(weights.fetch(client, "policy").state["w"], whole)
        for sampler, part, box in zip(samplers, parts, boxes, strict=True):
            part.data[rng.integers(1000) :, :1] = 0
            if rng.random() < 0.6:
                sampler.fetch()
                assert np.array_equal(part.data, whole[box])


def test_a_fetch_plans_once_and_a_poll_does_not_look_at_its_targets(client, monkeypatch):
    trainer = Trainer(client)
    sampler = Sampler.like(trainer)
    trainer.step(step=1)
    sampler.fetch()
    trainer.step(step=2)
    monkeypatch.setattr(_shards, "split", None)
    monkeypatch.setattr(_weight_reader.Reading, "__init__", None)
    sampler.state = {key: each.detach() for key, each in sampler.state.items()}
    sampler.fetch()
    assert same(sampler.state, trainer.state)
    assert weights.fetch(client, "policy", into=object(), newer_than=sampler.version) is None


@pytest.mark.parametrize(
    "change",
    [
        lambda s: s.update(a=s["b"], b=s["a"]),
        lambda s: s["a"].t_(),
        lambda s: setattr(s["a"], "data", s["a"].view(torch.int32)),
        lambda s: s.update(a=s["a"]._neg_view()),
        lambda s: s.update(c=s.pop("b")),
        lambda s: s.pop("a"),
    ],
)
def test_a_plan_is_not_used_for_targets_that_have_changed(client, change):
    state = {key: torch.arange(9.0).reshape(3, 3) + 10 * i for i, key in enumerate("abc")}
    weights.publish(client, "policy", state)
    own = {key: torch.zeros(3, 3) for key in "ab"}
    weights.fetch(client, "policy", into=own)
    change(own)
    weights.fetch(client, "policy", into=own)
    assert all(torch.equal(each.float(), state[key]) for key, each in own.items())


def test_a_publisher_that_keeps_its_plan_stores_each_new_value(client):
    tensor = torch.arange(4.0).reshape(2, 2)
    for value in [1, 1.0, True, 0.0, -0.0, "1", None]:
        for _ in range(3):
            weights.publish(client, "policy", {"a": tensor.add_(1).t_(), "value": value})
            got = weights.fetch(client, "policy").state
            assert repr(got["value"]) == repr(value) and got["a"].equal(tensor)


def test_a_publisher_that_keeps_its_plan_tells_parameters_from_tensors(client):
    data = torch.ones(3)
    for value in [data, torch.nn.Parameter(data), torch.nn.Parameter(data, False), data]:
        weights.publish(client, "policy", {"a": value})
        got = weights.fetch(client, "policy").state["a"]
        assert (type(got), got.requires_grad) == (type(value), value.requires_grad)


@pytest.mark.parametrize("dtype", ["O", "T"] if hasattr(np, "strings") else ["O"])
def test_a_publisher_keeps_no_plan_of_an_array_of_objects(client, dtype):
    names = np.array([""], dtype)
    for name in ["old", "new"]:
        names[0] = name
        weights.publish(client, "policy", {"names": names})
        assert weights.fetch(client, "policy").state["names"] == names
    weights.publish(client, "policy", [names, np.ones(1)])
    own = np.zeros(1)
    weights.fetch(client, "policy", into=[names, own])
    assert own == 1


def test_an_integer_too_long_to_print_is_published(client):
    weights.publish(client, "policy", {"seed": 1 << 20_000})
    assert weights.fetch(client, "policy").state == {"seed": 1 << 20_000}


def test_an_iterator_that_is_cast_makes_deltas_and_a_stream_reads_them(client):
    masters = {f"w{i}": torch.randn(SHAPE) for i in range(4)}
    sampler = Sampler(client, {key: torch.zeros(SHAPE).bfloat16() for key in masters})
    for step in range(5):
        masters["w1"][:, ::50] += 1
        weights.publish(client, "policy", iter(masters.items()), dtype=torch.bfloat16, deltas=2)
        wanted = {key: each.bfloat16() for key, each in masters.items()}
        assert sampler.fetch() < (0.02 if step else 1.01) and same(sampler.state, wanted)
        assert all(each.equal(wanted[key]) for key, each in weights.stream(client, "policy"))


def test_a_plan_keeps_no_tensor_alive(client):
    weights.publish(client, "policy", {"a": torch.ones(3)})
    own = {"a": torch.zeros(3)}
    weights.fetch(client, "policy", into=own)
    storage = weakref.ref(own.pop("a").untyped_storage())
    gc.collect()
    assert storage() is None
