# A fetch fills tensors that a model has left behind (no fix exists)

**Found by** a model, while it fixed the other copies of a model's state.

**How it shows.** A sampler keeps `{name: p.data}`, then calls `model.double()` or `model.cuda()`, and fetches into that dict. The dict is filled, and the model is not.

**Cause.** `.data` gives a tensor with a version counter of its own and no base. Once the parameter has new memory, nothing leads from the tensor to the model.

**What was tried.** [The rules for copies](../weights/weights-fetch-into.md) follow storages that an earlier fetch saw in a module, version counters, and a state dict's `_metadata`. This input has none of them.

**Why no rule can tell.** Replace `p.data` by `p.data.clone()`, which is how a sampler makes staging buffers. After the move the two programs hold objects that are equal in every field. The second follows the released manual and must be filled, so the first is too. Refusing all tensors that no module holds would break it.

**Test.** `weights/fetch_fills_data_that_a_model_left_behind`, expected to fail.
