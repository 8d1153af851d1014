# Four more gaps in weights

**Found by** a model tester of the connectors.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| An iterator's separate tensors came back tied, where a collective call filled its one buffer with equal values | Such a call raises no version counter | Any collective call in between counts as a write. And when a tensor overlaps an earlier one, that is compared with what was stored | `iterator_ties_tensors_that_a_collective_wrote` |
| With `dtype=`, two views of one buffer in two dtypes got the first's values | An array's identity had only its dtype after the cast | It has both | `cast_ties_two_dtypes_at_one_address` |
| `into=model` rounded weights through fp16, if a hook split a tensor and cast it | A copy was widened only for the module's tensors of its own size | One with no namesake is also widened for every tensor that has none | `fetch_rounds_through_a_hook_that_splits_and_casts` |
| verl's trainer failed a sync in an outage of 15 s | Its calls had the client's `timeout`, and an iterator cannot be sent again | It publishes through a client whose `timeout` is `sync_timeout` | `verl_trainer_gives_up_in_an_outage` |

**What cannot be had.** If code that PyTorch does not see writes the same values to the same buffer, and the buffer never has others, nothing tells that from a tie.
