"""What PyTorch keeps for each thread, so that a worker can act in its caller's place.

On another CUDA stream, a worker's copies would not wait for the kernels that the caller has queued.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import partial
from typing import Any

Setting = Callable[[], AbstractContextManager[Any]]


def capture() -> list[Setting]:
    """This thread's, for another to enter in order. It neither imports PyTorch nor starts CUDA."""
    torch = sys.modules.get("torch")
    if torch is None or getattr(torch.__spec__, "_initializing", False):
        return []
    return [*_streams(torch.cuda), *_modes(torch)]


def _streams(cuda: Any) -> Iterator[Setting]:
    if not cuda.is_initialized():
        return
    if cuda.device_count() > 1:
        # Leaving a stream selects the device before it, which would take memory on GPU 0.
        yield partial(cuda.device, cuda.current_device())
        for device in range(cuda.device_count()):
            if (stream := cuda.current_stream(device)) != cuda.default_stream(device):
                yield partial(cuda.stream, stream)
    yield partial(cuda.stream, cuda.current_stream())  # It selects its device too.


def _modes(torch: Any) -> Iterator[Setting]:
    if torch.is_inference_mode_enabled():
        yield torch.inference_mode
    yield partial(torch.set_grad_enabled, torch.is_grad_enabled())
    for kind in ("cpu", "cuda"):
        if torch.is_autocast_enabled(kind):
            dtype, cached = torch.get_autocast_dtype(kind), torch.is_autocast_cache_enabled()
            yield partial(torch.autocast, kind, dtype, cache_enabled=cached)
    # get_default_device() may start CUDA, and in older versions misses `with torch.device(...)`.
    for mode in torch.overrides._get_current_function_mode_stack():
        if type(mode).__name__ == "DeviceContext":
            yield partial(torch.device, mode.device)
