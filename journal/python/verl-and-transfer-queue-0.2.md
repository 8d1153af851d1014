# verl's checkpoint engine, and TransferQueue 0.2

**Problem.** Using Leasehold from verl took code. verl 0.10 needs TransferQueue 0.1.12 or later, and the package excluded 0.2.

## The engine

| Question | Option | Verdict |
|---|---|---|
| Which set a sampler loads | The one with `global_steps` | It may be `None`, and repeats after a resume. verl starts the samplers before the trainer has published |
| | **A new name for each sync, from `build_topology`** | Nothing stale can match, and room for one set is enough. It rules out deltas, which a sampler that keeps no tensors could not apply anyway |
| Who publishes | Each rank a share of the tensors | The gathers are in lockstep, so their puts would mostly take turns |
| | Each rank its own shards | The best, but each training engine exports them differently, and none runs without a GPU |
| | **The first rank** | As in verl's NCCL engine |

A publish that fails still drains the iterator, or the other ranks would hang in a gather. It then publishes the error, so the samplers need not time out.
vLLM's weight-transfer engine was not written, since we did not run vLLM.

## TransferQueue

Reading its interface had suggested five new methods and a return value. Running its sources showed otherwise.

| Found | Done |
|---|---|
| `kv_update`, `kv_link` and `load_data_by_key` refuse any backend but the built-in one | Our loader was deleted unused. Dumps are in that backend's format |
| Checkpoints may have only `str` keys, and the ledger used `None` | Changed. Every load would have been refused |
| The controller raises on a changed dtype, after the ledger had recorded the rows | It now goes first |
| Clears by key, by field and of unlinked samples bypassed the ledger | They go through it. The last deadlocked on the ledger's lock, which is now re-entrant |

`transfer_queue_cases.py` passes on 0.1.12, 0.2.0 and the main branch at `abff2c6`. Of 0.2.0's own tests of keys, lifecycle and checkpoints, 109 pass and 20 fail:
13 need `kv_update`, four patch the built-in backend's way of clearing, two expect a refused overwrite to have replaced the value, and one expects a
checkpoint without samples to be refused.
