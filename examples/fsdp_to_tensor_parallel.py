"""Trains a small transformer with FSDP2, and serves it with tensor parallelism, on CPUs.

Two trainer ranks each publish their own rows of every weight, in fp32. Two sampler ranks each fetch
the rows or columns that tensor parallelism gives them. Nothing is gathered, and the two jobs share
only the cluster. After each fetch, the samplers check their logits against the trainer's.
"""

import tempfile
import uuid

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

import leasehold
from leasehold import local, tensors, weights

RANKS, STEPS = 2, 4
VOCABULARY, WIDTH, HEAD_WIDTH = 97, 64, 16
PROMPT = torch.arange(12).unsqueeze(0)


class Block(nn.Module):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.norm1, self.norm2 = nn.LayerNorm(WIDTH), nn.LayerNorm(WIDTH)
        self.query, self.key, self.value, self.out = (nn.Linear(WIDTH, WIDTH) for _ in range(4))
        self.up, self.down = nn.Linear(WIDTH, 4 * WIDTH), nn.Linear(4 * WIDTH, WIDTH)

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        normed = self.norm1(x)
        heads = [
            project(normed).unflatten(-1, (-1, HEAD_WIDTH)).transpose(1, 2)
            for project in (self.query, self.key, self.value)
        ]
        attended = nn.functional.scaled_dot_product_attention(*heads, is_causal=True)
        x = x + self.out(attended.transpose(1, 2).flatten(2))
        return x + self.down(nn.functional.gelu(self.up(self.norm2(x))))


class Transformer(nn.Module):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY, WIDTH)
        self.blocks = nn.Sequential(Block(), Block())
        self.head = nn.Linear(WIDTH, VOCABULARY, bias=False)
        self.head.weight = self.embedding.weight  # Tied, so it is stored and sent once.

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        return self.head(self.blocks(self.embedding(tokens)))


def train(client: leasehold.Client, mesh: dist.DeviceMesh) -> None:
    model = Transformer()
    for module in [*model.blocks, model]:
        fully_shard(module, mesh=mesh)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    run = [uuid.uuid4().hex]
    dist.broadcast_object_list(run)
    for step in range(1, STEPS + 1):
        tokens = (torch.randint(VOCABULARY, (8, 1)) + torch.arange(13)) % VOCABULARY
        loss = nn.functional.cross_entropy(model(tokens[:, :-1]).transpose(1, 2), tokens[:, 1:])
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        with torch.no_grad():
            tensors.put(client, f"logits/{step}", model(PROMPT), keep=True)
        state = model.state_dict()
        weights.publish(client, "policy", state, step=step, run=run[0], metadata=loss.item())


def sample(client: leasehold.Client, mesh: dist.DeviceMesh) -> None:
    model = Transformer()
    plan = {name: ColwiseParallel() for name in ("query", "key", "value", "up")}
    plan |= {name: RowwiseParallel() for name in ("out", "down")}
    for block in model.blocks:
        parallelize_module(block, mesh, plan)
    version, step = 0, None
    while step != STEPS:
        new = weights.fetch(client, "policy", into=model, newer_than=version, wait=120)
        assert new is not None, "the trainer has stopped"
        version, step = new.version, new.step
        with torch.no_grad():
            logits = model(PROMPT)
        expected = tensors.get(client, f"logits/{step}")
        torch.testing.assert_close(logits, expected, rtol=1e-3, atol=1e-3)
        if dist.get_rank() == 0:
            print(f"step {step}: loss {new.metadata:.2f}, and the logits match", flush=True)


def work(number: int, addresses: str, folder: str) -> None:
    job = train if number < RANKS else sample
    torch.set_num_threads(1)
    rendezvous = f"file://{folder}/{job.__name__}"
    dist.init_process_group("gloo", rendezvous, rank=number % RANKS, world_size=RANKS)
    with leasehold.Client(addresses) as client:
        job(client, init_device_mesh("cpu", (RANKS,)))
    dist.barrier()
    dist.destroy_process_group()


def main() -> None:
    with local.cluster(3, "64MiB") as cluster, tempfile.TemporaryDirectory() as folder:
        torch.multiprocessing.spawn(work, (cluster.addresses, folder), 2 * RANKS)


if __name__ == "__main__":
    main()
