"""A function under aio.call runs as if on its caller's thread."""

import asyncio
import contextlib
import contextvars
import threading

import pytest
import torch

from leasehold import aio, tensors, weights


def modes():
    autocast = torch.is_autocast_enabled("cpu") and torch.get_autocast_dtype("cpu")
    return (
        torch.is_grad_enabled(),
        torch.is_inference_mode_enabled(),
        autocast,
        torch.ones(1).device,
    )


MODES = {
    "no_grad": torch.no_grad,
    "inference": torch.inference_mode,
    "autocast": lambda: torch.autocast("cpu", torch.float16),
    "device": lambda: torch.device("meta"),
}


@pytest.mark.parametrize("call", [aio.call, aio.consume])
@pytest.mark.parametrize("name", MODES)
def test_a_worker_takes_its_callers_modes_for_one_call(name, call):
    plain = modes()
    with MODES[name]():
        expected, later = modes(), call(modes)
    assert asyncio.run(later) == expected != plain
    assert asyncio.run(call(modes)) == plain


def test_a_worker_sees_context_variables():
    step = contextvars.ContextVar("step")
    step.set(7)
    assert asyncio.run(aio.call(step.get)) == 7


class FakeCuda(threading.local):
    """Three GPUs, selected as in torch.cuda. A stream is a (device, name) pair."""

    def __init__(self, selected):
        self.index, self.streams, self.selected = 0, {}, selected

    def is_initialized(self):
        return True

    def device_count(self):
        return 3

    def current_device(self):
        return self.index

    def default_stream(self, device):
        return device, "default"

    def current_stream(self, device=None):
        device = self.index if device is None else device
        return self.streams.get(device, self.default_stream(device))

    def set_stream(self, stream):
        self.index, self.streams[stream[0]] = stream[0], stream
        self.selected.add(self.index)

    @contextlib.contextmanager
    def device(self, index):
        before, self.index = self.index, index
        yield
        self.index = before

    @contextlib.contextmanager
    def stream(self, stream):
        here, there = self.current_stream(), self.current_stream(stream[0])
        self.set_stream(stream)
        yield
        self.set_stream(there)
        self.set_stream(here)

    def state(self):
        return self.index, [self.current_stream(device) for device in range(3)]


def test_a_worker_takes_its_callers_device_and_streams_and_leaves_gpu_0_alone(monkeypatch):
    cuda = FakeCuda(selected=set())
    monkeypatch.setattr(torch, "cuda", cuda)
    with cuda.device(1):
        with cuda.stream((2, "copies")), cuda.stream((1, "side")):
            assert asyncio.run(aio.call(cuda.state)) == cuda.state()
        assert asyncio.run(aio.call(cuda.state)) == cuda.state()
    assert cuda.selected == {1, 2}


@pytest.mark.skipif(not torch.cuda.is_available(), reason="it needs a GPU")
def test_a_publish_waits_for_the_kernels_on_its_callers_stream(client):
    with torch.cuda.stream(torch.cuda.Stream()):
        weight = torch.ones(1 << 20, device="cuda")
        torch.cuda._sleep(200_000_000)
        asyncio.run(aio.call(weights.publish, client, "policy", {"w": weight.fill_(2)}))
    assert weights.fetch(client, "policy").state["w"].eq(2).all()


def test_tensors_come_back_on_the_cpu_whatever_the_default_device(client):
    tensors.put(client, "key", [torch.ones(2), torch.ones(0)])
    with torch.device("meta"):
        assert all(each.is_cpu for each in asyncio.run(aio.call(tensors.get, client, "key")))
