# TransferQueue stored verl's position ids wrongly

**Found by** a model, from verl's source.

**How it showed.** A put of position ids of shape (4, length) succeeded. The get raised, or gave a row of another shape.

**Cause.** A pickle loses a jagged tensor's ragged dimension, and verl then sets `_ragged_idx` by hand. `shape` stays stale, and the backend cut the values into rows by it.

**Fix.** The backend goes by what `unbind` goes by: the ragged index, the offsets and the values. It cuts rows itself only if that index is 1, and otherwise calls `unbind`.

**Rejected.** Always calling `unbind`, which makes a tensor for each row of every column.

**Tests.** `transfer_queue/tq_position_ids_of_verl_cannot_be_read_back`, and two columns in `transfer_queue_cases.py`.

## Three more assumptions about other projects

| How it showed | Fix | Test |
|---|---|---|
| A list of addresses, `timeout: 30s` or `wait: null` gave a bare `TypeError`, some only at the first put | One reader of settings serves the backend and verl's engine. It takes those forms, and names a bad setting at the start | `test_settings.py`, `transfer_queue/tq_list_of_addresses_is_refused` |
| verl's main branch said that the engine was not registered | It has moved `verl.utils.device`. Both places are tried | `test_settings.py`, with a stand-in for verl |
| On PyTorch 2.5, a fetch into FSDP2's gathered parameters would not be refused | FSDP2 is looked for in that version's place too | `test_dtensor_weights.py` moves the module there. 2.5 itself was not run, since its FSDP2 needs CUDA |
