"""verl's own manager and workers, on Ray, sync a small Qwen3 through the engine. See check.sh.

Nothing here imports the engine or the TransferQueue backend: verl must find their entry points.
"""

import asyncio
import types

import pytest
import ray
import torch
import transfer_queue as tq
import transformers
from omegaconf import OmegaConf
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from verl.checkpoint_engine import (
    CheckpointEngineManager,
    CheckpointEngineRegistry,
    CheckpointEngineWorker,
)
from verl.single_controller.base import Worker
from verl.single_controller.base.decorator import Dispatch, register
from verl.single_controller.ray import RayClassWithInitArgs, RayResourcePool, RayWorkerGroup
from verl.workers.config import CheckpointEngineConfig, RolloutConfig
from verl.workers.engine_workers import ActorRolloutRefWorker

import leasehold
import offline
from leasehold import local

TOKENS = torch.arange(12).reshape(2, 6)


def qwen(seed):
    torch.manual_seed(seed)
    sizes = {"vocab_size": 8192, "hidden_size": 256, "intermediate_size": 512, "head_dim": 16}
    config = transformers.Qwen3Config(**sizes, num_hidden_layers=2, tie_word_embeddings=True)
    return transformers.Qwen3ForCausalLM(config)


class Trainer(Worker):
    """verl's training engines need a GPU, so FSDP2 on the CPU stands in for one."""

    update_weights = ActorRolloutRefWorker.update_weights
    execute_checkpoint_engine = ActorRolloutRefWorker.execute_checkpoint_engine

    def __init__(self, config):
        super().__init__()
        torch.distributed.init_process_group("gloo")
        self.model = fully_shard(qwen(0), mesh=init_device_mesh("cpu", (self.world_size,)))
        engine = types.SimpleNamespace(
            get_per_tensor_param=lambda: (self._gathered(), None), is_param_offload_enabled=False
        )
        self.actor, self.extra = types.SimpleNamespace(engine=engine), []
        self.checkpoint_engine = CheckpointEngineRegistry.new(
            config.backend,
            is_master=self.rank == 0,
            bucket_size=1,
            **config.engine_kwargs[config.backend],
        )

    def _gathered(self):
        yield from self.extra
        for name, each in self.model.state_dict().items():
            yield name, each.full_tensor()

    @register(dispatch_mode=Dispatch.ONE_TO_ALL)
    def train(self, extra=()):
        self.extra = extra
        self.model(TOKENS, labels=TOKENS).loss.backward()
        torch.optim.SGD(self.model.parameters(), lr=0.01).step()
        with torch.no_grad():
            return self.model(TOKENS).logits


class Sampler(CheckpointEngineWorker):
    """A plain model stands in for vLLM."""

    def __init__(self, config):
        self.model = qwen(1)
        server = types.SimpleNamespace(update_weights=self._load)
        super().__init__(RolloutConfig(name="vllm", checkpoint_engine=config), None, server)

    async def _load(self, pairs, **_):
        self.model.load_state_dict({name: tensor async for name, tensor in pairs})

    @register(dispatch_mode=Dispatch.ONE_TO_ALL)
    def logits(self):
        return self.model(TOKENS).logits.detach()


class Replica:
    def __init__(self, group):
        self.workers = group.workers

    def __getattr__(self, _):
        return lambda **_: asyncio.sleep(0)


@pytest.fixture
def node():
    with local.node("256MiB") as running, offline.ray_instance():
        yield running


def group_of(kind, config):
    pool = RayResourcePool([2], use_gpu=False, name_prefix=kind.__name__, max_colocate_count=1)
    return RayWorkerGroup(pool, RayClassWithInitArgs(ray.remote(kind), config), device_name="cpu")


def test_samplers_get_each_step_and_recover_from_one_that_failed(node):
    settings = {"leasehold": {"addresses": node.addresses}}
    config = CheckpointEngineConfig(backend="leasehold", engine_kwargs=settings)
    trainers, samplers = group_of(Trainer, config), group_of(Sampler, config)
    manager = CheckpointEngineManager(config, trainers, [Replica(samplers)])

    def sync(step):
        expected = trainers.train()[0]
        assert not torch.equal(samplers.logits()[0], expected)
        manager.update_weights(step)
        manager.wait_for_weight_update()
        assert all(torch.equal(each, expected) for each in samplers.logits())
        assert not [key for key, *_ in leasehold.Client(node.addresses).scan() if "/.sets/" in key]

    sync(1)
    sync(1)  # As after a resume.
    trainers.train([("odd", object())])
    manager.build_process_group(samplers)
    (first, second), readers = trainers.update_weights(2, "leasehold"), samplers.update_weights(2)
    assert ray.get(second) == {}
    for call in [first, *readers]:
        with pytest.raises(ray.exceptions.RayTaskError, match="odd"):
            ray.get(call)
    sync(3)


def test_the_transfer_queue_backend_is_registered_too(node):
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": node.addresses}}
    tq.init(OmegaConf.create({"backend": backend}))
    tq.kv_put("sample", "train", {"tokens": TOKENS})
    assert any(leasehold.Client(node.addresses).scan("transfer-queue/"))
    assert torch.equal(tq.kv_batch_get("sample", "train")["tokens"][0], TOKENS)
    tq.close()
