# A fetch into an FSDP2 module raised in inference mode

**Found by** a model tester. Under `torch.inference_mode()`, `fetch(into=module)` raised PyTorch's `RuntimeError` before it wrote anything.

**Cause.** It called the module's `state_dict()` in the caller's mode, where PyTorch cannot detach a DTensor that was made outside it. An [earlier fix](bug-weights-in-inference-mode.md) covered only state dicts.

**Fix.** A module with such a DTensor gives its state dict outside that mode, under `no_grad`.

**Test.** `weights/fetch_into_fsdp2_module_fails_in_inference_mode`.
