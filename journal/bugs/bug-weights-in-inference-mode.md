# PyTorch's errors escaped from a fetch or a publish

**Found** by a model tester. Published Parameters raised after the write, and DTensors raised in inference mode.

**Cause.** The caller's tensors were wrapped in `Parameter` in any mode, and a DTensor was detached whole.

**Fix.** A Parameter is left as it is, another tensor is wrapped in its own mode, and only the local tensor is detached.

**Tests.** `tests/bugs/cases/weights/published_parameters_fail_a_fetch_after_it_wrote.py`,
`tests/bugs/cases/weights/dtensors_fail_in_inference_mode.py`.
