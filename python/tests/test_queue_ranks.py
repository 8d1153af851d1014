"""Ranks of a PyTorch process group that take together."""

import torch
import torch.distributed as dist

import leasehold


def run(rank, addresses, rendezvous):
    dist.init_process_group("gloo", rendezvous, rank=rank, world_size=2)
    queue = leasehold.Client(addresses, timeout=60).queue("q", max_deliveries=1)
    assert not queue.take(2, at_least=2, group=dist.group.WORLD)
    queue.put(b"", item="last", part=str(rank), parts=2)
    with queue.take(2, at_least=2, wait=60, group=dist.group.WORLD) as batch:
        assert batch.done() == [True, True]
    dist.barrier()
    dist.destroy_process_group()


def test_both_ranks_get_their_share_or_neither_does(node, client, tmp_path):
    client.queue("q").put_many([b"1", b"2", b"3"])
    torch.multiprocessing.spawn(run, (node.addresses, f"file://{tmp_path}/rendezvous"), 2)
