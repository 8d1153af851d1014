"""What `tensors.put` accepts comes back equal in value and type, and the rest is refused."""

import collections
import json
import sys
import types

import numpy as np
import pytest
import torch
from hypothesis import example, given
from tensordict import LazyStackedTensorDict, NonTensorData, NonTensorStack, TensorDict, tensorclass
from torch.testing._internal.two_tensor import TwoTensor

import leasehold
import values
from leasehold import _tree, local, tensors, weights
from values import form_of


@pytest.fixture(scope="module")
def node():
    with local.node("64MiB", threads=2) as running:
        yield running


@values.examples(600)
@given(value=values.storable)
@example(value=np.str_(""))
@example(value=[np.bytes_(b""), np.str_("a\0"), np.arange(3)])
def test_a_value_comes_back_equal_and_of_the_same_type(client, value):
    tensors.put(client, "key", [value], reads=1)
    assert form_of(tensors.get(client, "key")) == form_of([value])


@values.examples(150)
@given(value=values.storable)
def test_published_weights_come_back_equal_and_of_the_same_type(client, value):
    weights.publish(client, "policy", {"state": value})
    assert form_of(weights.fetch(client, "policy").state) == form_of({"state": value})


@values.examples(150)
@given(value=values.storable)
def test_a_layout_names_its_arrays_and_builds_without_them(value):
    layout, arrays = _tree.split([value, 1])
    layout = _tree.Layout.from_json(json.loads(json.dumps(layout)))
    assert _tree.paths(layout) == [*arrays]
    assert layout.build([None] * len(arrays))[1] == 1


@pytest.mark.parametrize(
    "value",
    [
        LazyStackedTensorDict(*[TensorDict({}, [3], names=["env"])] * 2, stack_dim_name="time"),
        LazyStackedTensorDict(batch_size=[3, 4], stack_dim=1, device="cpu", stack_dim_name="time"),
        LazyStackedTensorDict(),
        NonTensorStack(NonTensorData("a"), NonTensorData("b"), stack_dim_name="time"),
        NonTensorData("text", batch_size=[2], names=["env"], device="cpu"),
    ],
    ids=range(5),
)
def test_a_tensordict_keeps_its_batch_size_names_and_device(client, value):
    tensors.put(client, "key", value)
    found = tensors.get(client, "key")
    for aspect in ("__class__", "batch_size", "names", "device"):
        assert getattr(found, aspect) == getattr(value, aspect)


def test_keys_that_are_nan_stay_apart(client):
    nans = [float("nan"), float("nan")]
    tensors.put(client, "key", [dict(zip(nans, "ab", strict=True)), {*nans}])
    mapping, members = tensors.get(client, "key")
    assert ([*mapping.values()], len(members)) == (["a", "b"], 2)


def test_an_int_too_long_to_print_comes_back(client):
    tensors.put(client, "key", 7**9000)
    assert tensors.get(client, "key") == 7**9000


@pytest.mark.parametrize("dtype", values.DTYPES, ids=str)
def test_every_dtype_of_pytorch_comes_back(client, dtype):
    tensor = torch.ones(6 * dtype.itemsize, dtype=torch.uint8).view(dtype).view(2, 3).t()
    tensors.put(client, "key", tensor)
    assert form_of(tensors.get(client, "key")) == form_of(tensor)


def test_jagged_tensors_with_the_same_offsets_can_still_be_combined(client):
    log_probs = torch.nested.nested_tensor([torch.ones(2), torch.ones(1)], layout=torch.jagged)
    tensors.put(client, "key", TensorDict({"log_probs": log_probs, "mask": log_probs * 3}, [2]))
    found = tensors.get(client, "key")
    assert (found["log_probs"] * found["mask"]).values().tolist() == [3, 3, 3]
    assert found["log_probs"].to_padded_tensor(0).tolist() == [[1, 1], [1, 0]]


@tensorclass
class Step:
    action: torch.Tensor
    note: str


def test_a_tensorclass_comes_back(client):
    tensors.put(client, "key", Step(torch.arange(2), "a note", batch_size=[2]))
    step = tensors.get(client, "key")
    assert (type(step), step[1].action, step.note, step.batch_size) == (Step, 1, "a note", (2,))


def test_a_state_dict_keeps_the_versions_of_its_modules(client):
    state = torch.nn.BatchNorm1d(2).state_dict()
    tensors.put(client, "key", state)
    assert tensors.get(client, "key")._metadata == state._metadata


def freed_tensor():
    tensor = torch.ones(4)
    tensor.untyped_storage().resize_(0)
    return tensor


def cycle():
    items = []
    items.append(items)
    return items


REFUSED = {
    "only pickle": object(),
    "contains itself": cycle(),
    "lose its mask": np.ma.masked_array([1, 2], [0, 1]),
    "plain array": np.rec.array([(1, 2)], "i4,i4").view("i4", np.recarray),
    "hold Python objects": np.zeros(1, [("a", "O")]),
    "have no bytes": np.zeros(2, "V0"),
    "out of order": np.zeros(1, "i4,f8")[["f1", "f0"]],
    "metadata": np.zeros(1, np.dtype(int, metadata={"unit": "s"})),
    "not dense": torch.eye(2).to_sparse(),
    "meta device": torch.empty(2, device="meta"),
    "has been freed": freed_tensor(),
    "wraps other tensors": TwoTensor(torch.ones(1), torch.ones(1)),
    "plain torch.Tensor": torch.ones(1).as_subclass(type("Marked", (torch.Tensor,), {})),
    "part of a key": {torch.ones(1): 1},
    "plain dict": collections.UserDict(a=1),
    "plain tuple": torch.ones(2).max(0),
    "plain str": type("Name", (str,), {})("a"),
    "factory": collections.defaultdict(lambda: 1),
    "could not find Hidden": collections.namedtuple("Hidden", "a")(1),
}


@pytest.mark.parametrize("cause", REFUSED)
def test_the_rest_is_refused_at_the_put_with_its_place_and_cause(client, cause):
    for put in (tensors.put, weights.publish):
        with pytest.raises(TypeError, match=rf"at \['batch', 0.*{cause}"):
            put(client, "refused", {"batch": [REFUSED[cause]]})
    assert [*client.scan("refused")] == []


def test_decoding_imports_no_module_of_the_users(client, monkeypatch):
    module = types.ModuleType("replay")
    module.Pair = collections.namedtuple("Pair", "a b", module="replay")
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "replay", module)
        tensors.put(client, "key", module.Pair(1, 2))
    with pytest.raises(leasehold.InvalidArgument, match="import replay first"):
        tensors.get(client, "key")


@pytest.mark.parametrize("put", [tensors.put, weights.publish])
def test_a_tensors_storage_can_still_be_freed_after_a_put(client, put):
    dense, values = torch.ones(4), torch.ones(3)
    jagged = torch.nested.nested_tensor_from_jagged(values, torch.tensor([0, 1, 3]))
    put(client, put.__name__, {"dense": torch.nn.Parameter(dense), "jagged": jagged})
    for tensor in (dense, values):
        assert tensor.untyped_storage().resize_(0).nbytes() == 0


def test_a_value_stored_by_the_last_release_still_decodes():
    outline = (
        b'[{"dict":[["t",{"array":0}],[3,{"tuple":[null,1.5,{"list":[{"array":1},{"array":2}]}]}],'
        b'["s",{"array":3}]]},[["torch","bfloat16",[1],2],["numpy","\'>u2\'",[1,1],2],'
        b'["bytes","",[1],1],["scalar","\'<U1\'",[],4]]]'
    )
    parts = [b"LHT1" + len(outline).to_bytes(4, "little") + outline, b"\x80\x3f", b"\0\7", b"x"]
    stored = b"".join(part + bytes(-len(part) % 64) for part in parts) + b"y\0\0\0"
    expected = {
        "t": torch.ones(1).bfloat16(),
        3: (None, 1.5, [np.array([[7]], ">u2"), b"x"]),
        "s": np.str_("y"),
    }
    assert form_of(tensors.decode(bytearray(stored))) == form_of(expected)
