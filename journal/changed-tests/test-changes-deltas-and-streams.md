# Checking deltas and streams

A model that wrote neither judged each changed test, and then tried to get a wrong bit.

| Test | Change | Verdict |
|---|---|---|
| `Weights.PublishingListsOnlyItsOwnSlotsAndShards` | Allows listings beneath `NAME/.sets/` | As strict: those are narrower than one that it already allowed |
| `weights_test.cc` | `Meddled` moved to a header | No assertion changed |
| `test_a_load_that_fails_leaves_the_job_as_it_was` | The large sample is `int64` | As strict: it is still 40 MiB |
| `test_a_checkpoint_of_the_release_loads` | Skipped on TransferQueue 0.2 | As strict on 0.1.11, which CI runs |
| TransferQueue's own tests | They keep their whole configuration | As strict |
| `test_the_stubs_name_all_that_the_extension_has` | A class's body may be `...` | As strict: its members are still compared |
| The chaos run's weights | Adds deltas, iterators, streams and fetches in place | Every byte returned is still checked. Half of the reads now take only a matrix that is unique to its set. A wrong "nothing newer" would pass, as that was never asked before |

## What was found

All of it was in Python, and each has a test now.

| Input | Result | Cause |
|---|---|---|
| A NumPy array of objects or strings, changed between publishes | The old values were published | The kept plan went by the array's address, but holds such values itself |
| A parameter where a tensor had been, or one that was frozen | The old type and `requires_grad` | The same |
| `dtype=`, and a tensor that is also extra state | Wrong values | Both names shared one block, though only one was cast |
| Tied tensors in a stream, the first changed by the caller | The second came changed | Neighbours were read together, into one memory |
| An iterator's value with the same offsets twice | `IndexError` | Renumbering counted them twice |
| An integer of over 4,300 digits | `ValueError` | The kept plan printed it |
