import contextlib
import functools
import itertools
import sys

import pytest
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FullyShardedDataParallel, StateDictType, fully_shard
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

import leasehold
from leasehold import weights

# With 4 ranks, some of these are cut unevenly, and leave ranks with nothing.
SHAPES = [(8, 12), (5, 7), (1, 3), (6, 2, 3)]
PLACEMENTS = [
    [Shard(0), Shard(0)],
    [Shard(0), Shard(1)],
    [Replicate(), Shard(1)],
    [Replicate(), Replicate()],
]

publish = functools.partial(weights.publish, run="only")


def every_placement_to_every_other(client, mesh, steps):
    for source, target in itertools.product(PLACEMENTS, repeat=2):
        whole = [torch.randn(shape) for shape in SHAPES]
        state = [distribute_tensor(each, mesh, source) for each in whole]
        into = [distribute_tensor(torch.zeros_like(w).bfloat16(), mesh, target) for w in whole]
        if source == target:
            publish(client, "policy", enumerate(state), step=next(steps), dtype=torch.half)
            streamed = [each for _, each in weights.stream(client, "policy")]
            torch.testing.assert_close(streamed, [each.half() for each in whole], rtol=0, atol=0)
        version = publish(client, "policy", state, step=next(steps))
        assert weights.fetch(client, "policy", into=into).version == version
        for got, expected in zip(into, whole, strict=True):
            assert torch.equal(got.full_tensor(), expected.bfloat16())


def fsdp_over_tensor_parallelism(client, mesh, steps):
    def make():
        return torch.nn.Sequential(torch.nn.Linear(8, 12), torch.nn.Linear(12, 8))

    model = make()
    expected = {name: each.clone() for name, each in model.state_dict().items()}
    parallelize_module(model, mesh["tp"], {"0": ColwiseParallel(), "1": RowwiseParallel()})
    fully_shard(model, mesh=mesh["dp"])
    publish(client, "policy", model.state_dict(), step=next(steps))
    torch.testing.assert_close(dict(weights.fetch(client, "policy").state), expected)

    for as_module in (False, True):
        sampler = fully_shard(make(), mesh=mesh["dp"])
        weights.fetch(client, "policy", into=sampler if as_module else sampler.state_dict())
        for name, each in sampler.state_dict().items():
            assert torch.equal(each.full_tensor(), expected[name])
        sampler(torch.ones(1, 8)).sum().backward()
        sampler.reshard()


@contextlib.contextmanager
def fsdp2_at(place):
    usual = "torch.distributed.fsdp._fully_shard._fsdp_param"
    with pytest.MonkeyPatch.context() as patch:
        module = sys.modules[usual]
        patch.delitem(sys.modules, usual)
        patch.setitem(sys.modules, f"torch.distributed.{place}._fsdp_param", module)
        yield


def fsdp2_does_not_go_on_with_what_a_forward_has_gathered(client, mesh, steps):
    sampler, batch = fully_shard(torch.nn.Linear(8, 12), mesh=mesh), torch.ones(1, 8)
    state = sampler.state_dict()
    for step in itertools.islice(steps, 2):
        torch.manual_seed(step)
        trainer = torch.nn.Linear(8, 12)
        ranks = {"rank": dist.get_rank(), "world_size": 4}
        publish(client, "policy", trainer.state_dict(), step=step, **ranks)
        with torch.no_grad():
            sampler(batch)
            for place in "fsdp._fully_shard", "_composable.fsdp":  # The second is PyTorch 2.5's.
                with fsdp2_at(place), pytest.raises(leasehold.InvalidArgument, match="into=model"):
                    weights.fetch(client, "policy", into=dict(sampler.named_parameters()))
            weights.fetch(client, "policy", into=state)
            assert torch.equal(sampler(batch), trainer(batch))
    state = sampler.double().state_dict()
    sampler.float()
    with pytest.raises(leasehold.InvalidArgument, match="into=model"):
        weights.fetch(client, "policy", into=state)


def fsdp1_is_loaded_as_a_module_and_its_copies_are_refused(client, mesh, steps):
    for kind in [StateDictType.FULL_STATE_DICT, StateDictType.SHARDED_STATE_DICT]:
        trainer, cpu = torch.nn.Linear(8, 12), torch.device("cpu")
        sampler = FullyShardedDataParallel(
            torch.nn.Linear(8, 12), device_id=cpu, device_mesh=init_device_mesh("cpu", (4,))
        )
        FullyShardedDataParallel.set_state_dict_type(sampler, kind)
        ranks = {"rank": dist.get_rank(), "world_size": 4}
        version = publish(client, "policy", trainer.state_dict(), step=next(steps), **ranks)
        for into in [sampler.state_dict(), dict(sampler.state_dict())]:
            with pytest.raises(leasehold.InvalidArgument, match="into=model"):
                weights.fetch(client, "policy", into=into)
        # Loading is a collective call, so all must read the set though it is new to one.
        assert weights.fetch(client, "policy", into=sampler, newer_than=ranks["rank"] and version)
        assert torch.equal(sampler(torch.ones(1, 8)), trainer(torch.ones(1, 8)))


def uneven_rows_of_fsdp_over_tensor_parallelism(client, mesh, steps):
    for rows in range(2, 14):
        layer = torch.nn.Linear(3, rows)
        expected = {name: each.clone() for name, each in layer.state_dict().items()}
        parallelize_module(layer, mesh["tp"], ColwiseParallel())
        state = fully_shard(layer, mesh=mesh["dp"]).state_dict()
        own = {name: each.to_local().clone() for name, each in state.items()}
        publish(client, "policy", state, step=next(steps))
        torch.testing.assert_close(dict(weights.fetch(client, "policy").state), expected)
        for each in state.values():
            each.to_local().fill_(-1)
        weights.fetch(client, "policy", into=state)
        torch.testing.assert_close({name: each.to_local() for name, each in state.items()}, own)


def replicas_publish_side_by_side(client, mesh, steps):
    for step in itertools.islice(steps, 6):
        own = torch.full([2], float(mesh["dp"].get_local_rank()))
        dist.barrier()
        state = [DTensor.from_local(own, mesh["tp"], [Shard(0)])]
        publish(client, "policy", state, step=step, timeout=20)
        assert len(weights.fetch(client, "policy").state[0].unique()) == 1
    with pytest.raises(leasehold.InvalidArgument, match="run="):
        weights.publish(client, "policy", state, step=0)
    dist.barrier()


def only_a_norms_statistics_may_differ(client, mesh, steps):
    rank = dist.get_rank()
    weight = distribute_tensor(torch.ones(4, 4), mesh, PLACEMENTS[1])
    own = torch.full([3], float(rank))
    with pytest.raises(leasehold.InvalidArgument, match=r"expert.*differs between ranks"):
        publish(client, "policy", {"w": weight, "expert": own}, step=next(steps))
    publish(client, "policy", {"w": weight, "norm.running_mean": own}, step=next(steps))
    assert not weights.fetch(client, "policy").state["norm.running_mean"].any()
    with pytest.raises(leasehold.InvalidArgument if rank else TypeError, match="odd"):
        publish(client, "policy", {"odd": rank or object(), "w": weight}, step=next(steps))
    publish(client, "policy", {rank: own}, step=next(steps), rank=rank, world_size=4)
    assert len(weights.fetch(client, "policy").state) == 4


def a_fetch_spoils_a_backward(client, mesh, steps):
    weight = distribute_tensor(torch.ones(4, 4), mesh, PLACEMENTS[1]).requires_grad_()
    loss = (weight * weight).sum()
    publish(client, "policy", [weight], step=next(steps))
    weights.fetch(client, "policy", into=[weight.detach()])
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()


def partial_sums_are_refused(client, mesh, steps):
    partial = DTensor.from_local(torch.ones(2), mesh, [Partial(), Replicate()])
    with pytest.raises(TypeError, match=r"\['sum'\].*partial sum"):
        publish(client, "policy", {"sum": partial}, step=next(steps))


def run(rank, replicas, cases, addresses, rendezvous):
    torch.set_num_threads(1)
    torch.manual_seed(0)
    dist.init_process_group("gloo", rendezvous, rank=rank, world_size=2 * replicas)
    mesh = init_device_mesh("cpu", (replicas, 2), mesh_dim_names=("dp", "tp"))
    client, steps = leasehold.Client(addresses), itertools.count()
    for case in cases:
        case(client, mesh, steps)
    dist.barrier()
    dist.destroy_process_group()


def spawn(node, folder, replicas, *cases):
    arguments = replicas, cases, node.addresses, f"file://{folder}/rendezvous"
    torch.multiprocessing.spawn(run, arguments, 2 * replicas)


def test_dtensors_are_published_and_fetched_as_they_are(node, tmp_path):
    spawn(
        node,
        tmp_path,
        2,
        every_placement_to_every_other,
        fsdp_over_tensor_parallelism,
        fsdp2_does_not_go_on_with_what_a_forward_has_gathered,
        fsdp1_is_loaded_as_a_module_and_its_copies_are_refused,
        replicas_publish_side_by_side,
        only_a_norms_statistics_may_differ,
        a_fetch_spoils_a_backward,
        partial_sums_are_refused,
    )


def test_uneven_rows_are_cut_as_fsdp_cuts_them(node, tmp_path):
    spawn(node, tmp_path, 3, uneven_rows_of_fsdp_over_tensor_parallelism)
