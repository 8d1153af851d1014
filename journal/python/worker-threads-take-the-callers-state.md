# A worker takes its caller's PyTorch state

**Problem.** PyTorch keeps the current CUDA device and streams for each thread, and `aio.call` carried only context variables. On a model of streams,
a publish, a put and a fetch into a tensor were each wrong in 3 runs of 3 under `aio.call`, and in none when called directly: the worker's copies did not wait
for the caller's kernels.

| Option | Verdict |
|---|---|
| Synchronise the device before the call | It blocks the event loop, and leaves the worker on GPU 0 |
| Pass a stream to `weights` and `tensors` | It misses the user's own functions |
| `at::ThreadLocalState`, as autograd does | The binding would have to link against one PyTorch |
| **Enter the same contexts in the worker** | Chosen |

- The state is read when `aio.call(...)` is called. A task begins later, when its `with torch.cuda.stream(s)` may have ended.
- Leaving a stream's context selects the device before it. The device is entered first, so that no rank's worker selects GPU 0.
- Function and dispatch modes other than the default device are not carried. They are objects with state, written for one thread.

**Checked** on that model, and on a fake of three GPUs in `python/tests/test_torch_state.py`. No GPU could be had, so the test there that needs one has never run.

**Cost.** With PyTorch imported, an empty `aio.call` took 110 to 127 µs, against 90 to 127 µs before, in three runs each on a busy machine.
