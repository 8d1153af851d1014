"""A fetch that returns leaves all of `into` as published. One that cannot, writes nothing."""

import collections
import contextlib
import copy
import gc

import numpy as np
import pytest
import torch
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from leasehold import InvalidArgument, weights
from leasehold.weights import Shard
from test_sharded_weights import MATRIX, publish_all, rows, together

QueryFirst = collections.namedtuple("QueryFirst", "q k")
KeyFirst = collections.namedtuple("KeyFirst", "k q")

# How a module may wrap a number as its extra state, and unwrap it.
WRAPPINGS = {
    "number": (float, float),
    "dict": (lambda scale: {"scale": scale}, lambda state: state["scale"]),
    "tensor": (torch.tensor, float),
    "bytes": (lambda scale: b"%d" % scale, float),
    "growing": (lambda scale: torch.zeros(int(scale)), len),
    "none_at_first": (lambda scale: None if scale == 1 else torch.tensor(scale), float),
    "empty_at_first": (lambda scale: {} if scale == 1 else {0: scale}, lambda state: state[0]),
}


class Scaled(torch.nn.Linear):
    def __init__(self, scale, wrapping):
        super().__init__(4, 4)
        self.scale, (self.wrap, self.unwrap) = scale, WRAPPINGS[wrapping]

    def get_extra_state(self):
        return self.wrap(self.scale)

    def set_extra_state(self, state):
        self.scale = self.unwrap(state)


@pytest.mark.parametrize("wrapping", WRAPPINGS)
def test_extra_state_reaches_a_module_and_is_refused_in_its_state_dict(client, wrapping):
    trainer, sampler = (torch.nn.Sequential(Scaled(scale, wrapping)) for scale in (8.0, 1.0))
    weights.publish(client, "policy", trainer.state_dict())
    with pytest.raises(InvalidArgument, match=r"0\._extra_state.*into=model"):
        weights.fetch(client, "policy", into=sampler.state_dict())
    assert not torch.equal(sampler[0].weight, trainer[0].weight)
    weights.fetch(client, "policy", into=sampler)
    assert sampler[0].scale == 8 and torch.equal(sampler[0].weight, trainer[0].weight)
    assert weights.fetch(client, "policy", into=sampler.state_dict())


def test_a_module_whose_state_dict_is_a_copy_loads_it(client):
    def halve(_, state, *rest):
        state["weight"] = state["weight"].half()

    trainer, sampler = torch.nn.Linear(4, 4), torch.nn.Linear(4, 4)
    sampler.register_state_dict_post_hook(halve)
    weights.publish(client, "policy", trainer.state_dict() | {"value_head": torch.ones(4)})
    weights.fetch(client, "policy", into=sampler)
    assert torch.equal(sampler.weight, trainer.weight)


def saving_its_weight_as(entry):
    layer = torch.nn.Linear(4, 4, bias=False)
    layer.weight = torch.nn.Parameter(torch.empty(4, 4).fill_(7).clone(), requires_grad=False)
    layer.register_state_dict_post_hook(
        lambda own, state, *_: state.update(weight=entry(own.weight))
    )
    return layer


MODES = [contextlib.nullcontext, torch.inference_mode]


@pytest.mark.parametrize("mode", MODES)
def test_a_state_dict_that_is_a_copy_is_refused(client, mode):
    published = {"weight": torch.ones(4, 4)}
    weights.publish(client, "policy", published | {"inner": published})
    for entry in [torch.clone, torch.Tensor.half, lambda weight: weight.clone().t()]:
        sampler = saving_its_weight_as(entry)
        with mode():
            state = sampler.state_dict()
            for into in [state, {"inner": state}]:
                with pytest.raises(InvalidArgument, match=r"'weight'.* is a copy.*into=model"):
                    weights.fetch(client, "policy", into=into)
            weights.fetch(client, "policy", into=state, staging=True)
        assert state["weight"].eq(1).all()


@pytest.mark.parametrize("mode", MODES)
def test_a_state_dict_that_shares_the_models_memory_is_filled(client, mode):
    weights.publish(client, "policy", {"weight": torch.ones(4, 4)})
    for entry in [torch.detach, torch.t, lambda weight: weight, lambda weight: weight.data]:
        sampler = saving_its_weight_as(entry)
        with mode():
            weights.fetch(client, "policy", into=sampler.state_dict())
        assert sampler.weight.eq(1).all()


def test_a_copy_that_a_hook_wrote_in_place_is_refused_beside_true_tensors(client):
    sampler = saving_its_weight_as(lambda weight: torch.empty(4, 4).copy_(weight))
    sampler.register_buffer("scale", torch.ones(1))
    weights.publish(client, "policy", sampler.state_dict())
    with pytest.raises(InvalidArgument, match="is a copy"):
        weights.fetch(client, "policy", into=sampler.state_dict())


class Halved(torch.nn.Linear):
    def _save_to_state_dict(self, state, prefix, _):
        state[prefix + "weight"] = torch.empty(4, 4).half().copy_(self.weight.detach())


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize(
    "make",
    [
        lambda: saving_its_weight_as(lambda weight: torch.empty(4, 4).copy_(weight)),
        lambda: saving_its_weight_as(copy.deepcopy),
        lambda: Halved(4, 4, bias=False),
    ],
)
def test_a_state_dict_that_its_module_wrote_in_place_throughout_is_refused(
    client, request, make, is_frozen
):
    sampler = make()
    if is_frozen:
        gc.freeze()
        request.addfinalizer(gc.unfreeze)
    weights.publish(client, "policy", {"weight": torch.ones(4, 4)})
    with pytest.raises(InvalidArgument, match="is a copy"):
        weights.fetch(client, "policy", into=sampler.state_dict())
    weights.fetch(client, "policy", into=sampler)
    assert sampler.weight.eq(1).all()


def test_the_state_dict_of_a_model_that_is_gone_is_filled(client):
    weights.publish(client, "policy", {"0": torch.ones(3)})
    into = torch.nn.ParameterList([torch.zeros(3)]).state_dict()
    weights.fetch(client, "policy", into=into)
    assert into["0"].eq(1).all()


def test_a_copy_that_the_caller_made_is_filled(client, tmp_path):
    trainer, sampler = torch.nn.BatchNorm1d(4), torch.nn.BatchNorm1d(4)
    trainer(torch.rand(8, 4))
    weights.publish(client, "policy", trainer.state_dict())
    torch.save(sampler.state_dict(), tmp_path / "saved")
    copies = [copy.deepcopy(sampler.state_dict()), torch.load(tmp_path / "saved")]
    for into in [*copies, sampler.state_dict(keep_vars=True)]:
        weights.fetch(client, "policy", into=into)
        assert torch.equal(into["running_mean"], trainer.running_mean)


def test_a_deep_copy_is_filled_though_another_model_has_hooks(client):
    hooked = torch.nn.ModuleDict({"head": saving_its_weight_as(torch.clone)})
    trainer, sampler = (torch.nn.ModuleDict({"body": torch.nn.Linear(4, 4)}) for _ in range(2))
    weights.publish(client, "policy", trainer.state_dict() | hooked.state_dict())
    into = copy.deepcopy(sampler.state_dict())
    weights.fetch(client, "policy", into=into)
    assert torch.equal(into["body.weight"], trainer.body.weight)
    merged = hooked.state_dict(destination=copy.deepcopy(sampler.state_dict()))
    for state in [hooked.state_dict(), merged]:
        with pytest.raises(InvalidArgument, match="is a copy"):
            weights.fetch(client, "policy", into=state)


class Casting(torch.nn.Linear):
    def state_dict(self):
        return {name: each.half() for name, each in super().state_dict().items()}


class Renaming(torch.nn.Linear):
    def state_dict(self):
        return {"kernel": self.weight.detach().t().clone()}


def returning_a_new_dict():
    layer = torch.nn.Linear(4, 4, bias=False)
    layer._register_state_dict_hook(lambda _, state, *__: {"kernel": state["weight"].clone()})
    return layer


def keeping_its_copy():
    kept = torch.zeros(4, 4)
    return saving_its_weight_as(lambda weight: kept.copy_(weight).detach())


COPIERS = [
    lambda: saving_its_weight_as(torch.clone),
    lambda: torch.nn.Sequential(saving_its_weight_as(torch.Tensor.half), torch.nn.Linear(4, 4)),
    lambda: Halved(4, 4, bias=False),
    lambda: Casting(4, 4),
    keeping_its_copy,
]
REBUILDINGS = {
    "same": lambda state: state,
    "dict": dict,
    "copy": lambda state: state.copy(),
    "filtered": lambda state: {k: v for k, v in state.items() if "weight" in k},
    "detached": lambda state: {k: v.detach() for k, v in state.items()},
    "pairs": lambda state: [*state.items()],
    "nested": lambda state: {"actor": dict(state)},
    "shards": lambda state: {k: Shard(v, v.shape, (0,) * v.ndim) for k, v in state.items()},
}


def assert_is_refused_unless_staging(client, into, tensors):
    for each in tensors:
        each.detach().fill_(1)
    weights.publish(client, "policy", into)
    for each in tensors:
        each.detach().fill_(0)
    with pytest.raises(InvalidArgument, match=r"is a copy.*into=model"):
        weights.fetch(client, "policy", into=into)
    assert not any(each.any() for each in tensors)
    weights.fetch(client, "policy", into=into, staging=True)
    assert tensors[0].eq(1).all()


@pytest.mark.parametrize("rebuilding", REBUILDINGS)
@pytest.mark.parametrize("make", COPIERS)
def test_a_models_copies_are_refused_in_any_container(client, make, rebuilding):
    sampler = make()
    state = sampler.state_dict()
    assert_is_refused_unless_staging(client, REBUILDINGS[rebuilding](state), [*state.values()])


@pytest.mark.parametrize("make", [lambda: Renaming(4, 4), returning_a_new_dict])
def test_a_plain_dict_that_a_model_made_under_other_names_is_refused(client, make):
    sampler = make()
    state = sampler.state_dict()
    assert_is_refused_unless_staging(client, state, [*state.values()])


@pytest.mark.parametrize("rebuilding", REBUILDINGS)
def test_a_copy_is_refused_after_its_hook_is_removed(client, rebuilding):
    sampler = torch.nn.Linear(4, 4)
    with sampler.register_state_dict_post_hook(lambda _, s, *__: s.update(copy.deepcopy(s))):
        state = sampler.state_dict()
    assert_is_refused_unless_staging(client, REBUILDINGS[rebuilding](state), [*state.values()])


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("rebuilding", REBUILDINGS)
def test_a_state_dict_is_refused_once_its_model_has_moved(client, rebuilding, mode):
    sampler = torch.nn.Linear(4, 4)
    with mode():
        state = sampler.state_dict()
    sampler.half()
    with mode():
        assert_is_refused_unless_staging(client, REBUILDINGS[rebuilding](state), [*state.values()])


@pytest.mark.parametrize("take", [torch.nn.Module.state_dict, lambda m: dict(m.named_parameters())])
def test_what_was_filled_before_is_refused_once_its_model_has_other_tensors(client, take):
    sampler = torch.nn.Linear(4, 4)
    state = take(sampler)
    weights.publish(client, "policy", state)
    weights.fetch(client, "policy", into=state)
    sampler.load_state_dict(torch.nn.Linear(4, 4).state_dict(), assign=True)
    assert_is_refused_unless_staging(client, state, [*state.values()])


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("wrap", [lambda model: model, checkpoint_wrapper])
def test_buffers_and_true_tensors_are_filled_beside_a_model_that_makes_no_copies(
    client, request, wrap, is_frozen
):
    other = torch.nn.ModuleDict({"head": saving_its_weight_as(torch.clone)})
    sampler = wrap(torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4)))
    if is_frozen:
        gc.freeze()
        request.addfinalizer(gc.unfreeze)
    ones = {name: torch.ones_like(each) for name, each in sampler.state_dict().items()}
    weights.publish(client, "policy", ones)
    for into in [
        {name: each.clone() for name, each in sampler.state_dict().items()},
        sampler.state_dict(keep_vars=True),
        sampler.state_dict(),
    ]:
        weights.fetch(client, "policy", into=into)
        assert all(each.eq(1).all() for each in into.values())
    assert other.head.weight.eq(7).all()


def test_a_model_that_was_made_in_inference_mode_is_filled_but_not_what_it_has_left(client):
    with torch.inference_mode():
        sampler = torch.nn.Linear(4, 4, bias=False)
        state = sampler.state_dict()
        sampler.half()
    weights.publish(client, "policy", {"weight": torch.ones(4, 4)})
    with pytest.raises(InvalidArgument, match="is a copy"):
        weights.fetch(client, "policy", into=state)
    weights.fetch(client, "policy", into=sampler)
    assert sampler.weight.eq(1).all()


@pytest.mark.filterwarnings("ignore:`torch.jit.trace")
def test_a_traced_model_is_filled_at_each_step(client):
    sampler = torch.jit.trace(torch.nn.Linear(4, 4, bias=False), torch.ones(4))
    gc.collect()
    for step in range(2):
        weights.publish(client, "policy", {"weight": torch.full((4, 4), step)})
        weights.fetch(client, "policy", into=sampler.state_dict())
        assert sampler.weight.eq(step).all()


def jagged(*lengths):
    return torch.nested.as_nested_tensor([torch.ones(n) for n in lengths], layout=torch.jagged)


def nested(count):
    return torch.nested.nested_tensor([torch.ones(2)] * count)


def two():
    return torch.ones(2), torch.zeros(2)


@pytest.mark.parametrize(
    ("published", "own"),
    [
        ([*zip("qk", two(), strict=True)], [*zip("kq", two(), strict=True)]),
        ({"names": ["q", "k"], "tensors": two()}, {"names": ["k", "q"], "tensors": two()}),
        (QueryFirst(*two()), KeyFirst(*two())),
        ({"lr": 0.1}, {"lr": 0.2}),
        ({}, {"lr": 0.2}),
        ([1, 2, 3], [1, 2]),
        (8.0, None),
        (torch.ones(()), 1.0),
        ({1, 2}, {1}),
        (torch.float16, torch.float32),
        (b"new", b"old"),
        (bytearray(b"new"), bytearray(b"old")),
        (np.float32(8), np.float32(1)),
        (jagged(1, 3), jagged(2, 2)),
        (nested(3), nested(2)),
    ],
)
def test_what_cannot_be_filled_must_be_as_published(client, published, own):
    weights.publish(client, "policy", {"w": torch.ones(2), "odd": published})
    into = {"w": torch.zeros(2), "odd": own}
    with pytest.raises(InvalidArgument, match="odd"):
        weights.fetch(client, "policy", into=into)
    assert not into["w"].any()
    weights.fetch(client, "policy", into=into | {"odd": published})
    assert into["w"].all()


def test_none_leaves_a_plain_value_out_of_a_sequence(client):
    weights.publish(client, "policy", (41, torch.ones(2)))
    into = (None, torch.zeros(2))
    assert weights.fetch(client, "policy", into=into).state[0] == 41
    assert into[1].all()


def test_the_state_that_a_fetch_gives_can_be_filled_again(client):
    rest = {"other": torch.ones(2), "nan": float("nan"), "set": {*"abc"}, "raw": b"x"}
    weights.publish(client, "policy", {"w": torch.ones(2), **rest})
    states = [weights.fetch(client, "policy", into=i).state for i in (None, {"w": torch.zeros(2)})]
    weights.publish(client, "policy", {"w": torch.zeros(2), **rest})
    for state in states:
        weights.fetch(client, "policy", into=state)
        assert not state["w"].any()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_tied_target_takes_two_tensors_only_if_they_are_equal(client, dtype):
    tied, value = torch.zeros(4, dtype=dtype), torch.tensor([1, 2, 3, torch.nan])
    into = {"first": torch.zeros(4), "a": tied, "b": tied}
    weights.publish(client, "policy", {"first": torch.ones(4), "a": value, "b": value + 1})
    with pytest.raises(InvalidArgument, match=r"\['a'\] and \['b'\] share memory"):
        weights.fetch(client, "policy", into=into)
    assert not tied.any() and not into["first"].any()
    weights.publish(client, "policy", {"first": value, "a": value, "b": value.clone()})
    weights.fetch(client, "policy", into=into)
    assert tied[:3].tolist() == into["first"][:3].tolist() == [1, 2, 3]


def test_one_buffer_cannot_be_two_shards_or_two_offsets(client):
    offsets = [{"offsets": torch.arange(3)}, {"offsets": torch.arange(3) * 2}]
    weights.publish(client, "policy", {"a": MATRIX, "b": MATRIX, "c": offsets})
    buffer = np.zeros((3, 8))
    for into in [
        {"a": Shard(buffer, (6, 8), (0, 0)), "b": Shard(buffer, (6, 8), (3, 0))},
        {"c": [{"offsets": torch.arange(3)}] * 2},
        {"a": np.lib.stride_tricks.as_strided(buffer, (6, 8), (8, 8))},
    ]:
        with pytest.raises(InvalidArgument, match="share memory"):
            weights.fetch(client, "policy", into=into)


views = st.lists(st.tuples(st.slices(6), st.slices(8), st.booleans()), min_size=2, max_size=4)


@settings(max_examples=200, deadline=None, suppress_health_check=[*HealthCheck])
@given(views, st.lists(st.booleans(), min_size=4, max_size=4))
def test_views_of_one_array_are_filled_exactly_if_they_can_be(client, views, are_changed):
    def views_of(array):
        return [
            array[down, across].T if turn else array[down, across] for down, across, turn in views
        ]

    published = [view + more for view, more in zip(views_of(MATRIX + 1), are_changed, strict=False)]
    expected, memory = np.zeros((2, 6, 8), np.float32)
    for view, value in zip(views_of(expected), published, strict=True):
        view[...] = value
    weights.publish(client, "policy", published)
    if all(map(np.array_equal, views_of(expected), published)):
        weights.fetch(client, "policy", into=views_of(memory))
        assert np.array_equal(memory, expected)
    else:
        with pytest.raises(InvalidArgument, match="share memory"):
            weights.fetch(client, "policy", into=views_of(memory))
        assert not memory.any()


def test_ranks_with_pairs_in_different_orders_are_refused(client):
    whole = {"q": MATRIX, "k": -MATRIX}

    def pairs(*orders):
        return [[(name, rows(whole[name], i, 2)) for name in each] for i, each in enumerate(orders)]

    for error in publish_all(client, pairs("qk", "kq")):
        assert isinstance(error, InvalidArgument) and "by position" in str(error)
    publish_all(client, pairs("kq", "kq"))
    np.testing.assert_equal(dict(weights.fetch(client, "policy").state), whole)


def test_true_is_not_taken_for_one(client):
    for argument in ["step", "ttl", "wait", "timeout"]:
        with pytest.raises(TypeError, match=argument):
            weights.publish(client, "policy", {}, **{argument: True})
    for argument in ["newer_than", "wait"]:
        with pytest.raises(TypeError, match=argument):
            weights.fetch(client, "policy", **{argument: True})


def test_a_name_in_bytes_is_the_same_name(client):
    def rank(number, name):
        where = {"rank": number, "world_size": 2, "run": "first", "timeout": 5}
        return lambda: weights.publish(client, name, {}, step=1, **where)

    versions = together(rank(0, "policy"), rank(1, b"policy"))
    assert versions == [weights.fetch(client, "policy").version] * 2
