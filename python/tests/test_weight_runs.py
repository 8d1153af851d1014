"""Which ranks may publish without naming their run. Each rank is a process."""

import multiprocessing
import os
import socket
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.testing._internal.distributed.fake_pg
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Shard

import leasehold
from leasehold import weights

HOST = "127.0.0.1"


@pytest.fixture
def start():
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["torch.distributed.tensor"])
    started = []

    def processes(count):
        started.extend(ProcessPoolExecutor(1, context) for _ in range(count))
        return started[-count:]

    yield processes
    for process in started:
        process.shutdown()


@pytest.fixture
def port():
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind((HOST, 0))
        yield reserved.getsockname()[1]


def join(rank, port, how="tcp", backend="fake"):
    """As with NCCL, making a fake group waits for nothing but its store."""
    os.environ |= {"MASTER_ADDR": HOST, "MASTER_PORT": str(port)}
    os.environ["TORCHELASTIC_USE_AGENT_STORE"] = str(how == "torchrun")
    url = f"tcp://{HOST}:{port}" if how == "tcp" else "env://"
    options = {"init_method": url}
    if how in ("own store", "launcher's store"):
        options = {"store": dist.TCPStore(HOST, port, 2, rank == 0 and how == "own store")}
    elif backend == "fake":  # It would ignore the URL.
        options = {"store": next(dist.rendezvous(url, rank, 2))[0]}
    dist.init_process_group(backend, rank=rank, world_size=2, **options)


def publish(rank, addresses, value, timeout=60):
    state = [weights.Shard(np.full(1, value), (2,), (rank,))]
    seat = {"step": 7, "rank": rank, "world_size": 2, "timeout": timeout}
    try:
        return weights.publish(leasehold.Client(addresses), "policy", state, **seat)
    except leasehold.Error as error:
        return type(error).__name__


def publish_dtensor(rank, addresses):
    state = [DTensor.from_local(torch.full([1], rank), init_device_mesh("cpu", (2,)), [Shard(0)])]
    return weights.publish(leasehold.Client(addresses), "policy", state, step=1)


def on_each(ranks, call, *arguments):
    calls = [process.submit(call, rank, *arguments) for rank, process in enumerate(ranks)]
    return [each.result() for each in calls]


@pytest.mark.parametrize("how", ["tcp", "env", "own store"])
def test_ranks_need_no_run_if_rank_0_hosts_their_store(node, client, start, port, how):
    ranks = start(2)
    on_each(ranks, join, port, how, "gloo")
    versions = on_each(ranks, publish_dtensor, node.addresses)
    got = weights.fetch(client, "policy")
    assert versions == [got.version] * 2
    assert got.state[0].tolist() == [0, 1]


@pytest.mark.parametrize("how", ["torchrun", "launcher's store"])
def test_ranks_need_a_run_if_their_store_outlasts_them(node, start, how):
    store, ranks = dist.TCPStore(HOST, 0, is_master=True), start(2)
    on_each(ranks, join, store.port, how)
    follower = "InvalidArgument" if how == "torchrun" else "Unavailable"
    assert on_each(ranks, publish, node.addresses, 1, 1) == ["InvalidArgument", follower]


@pytest.mark.parametrize("has_published", [False, True])
def test_a_survivor_stays_out_of_the_next_run_on_its_port(node, client, start, port, has_published):
    old, new = start(2), start(2)
    on_each(old, join, port)
    if has_published:
        on_each(old, publish, node.addresses, 1)
    old[0].shutdown()
    on_each(new, join, port)
    assert on_each([new[0], old[1]], publish, node.addresses, 3, 1) == ["Unavailable"] * 2
    on_each(new, publish, node.addresses, 2)
    assert weights.fetch(client, "policy").state[0].tolist() == [2, 2]


@pytest.mark.parametrize("has_waited", [False, True])
def test_a_new_rank_does_not_publish_with_a_rank_0_that_survived(
    node, client, start, port, has_waited
):
    old, [new] = start(2), start(1)
    on_each(old, join, port)
    old[1].shutdown()
    if has_waited:
        assert on_each(old[:1], publish, node.addresses, 1, 1) == ["Unavailable"]
    new.submit(join, 1, port).result()
    assert on_each([old[0], new], publish, node.addresses, 2, 1)[1] == "InvalidArgument"
    assert weights.fetch(client, "policy") is None
