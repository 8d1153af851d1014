# What the fixes of counts broke, and missed

**Found by** a model tester of [those fixes](../replication/an-unconfirmed-read-is-an-error.md).

| How it showed | Cause and fix | Case |
|---|---|---|
| A lease's `with` raised `read_unconfirmed` with no value | The error now has the bytes of its last `read()` | `reads/unconfirmed_with_of_a_lease_carries_no_value` |
| The `value` of `aio.call`'s error was a list of errors | It was the list that the errors were then put in. It is now a copy | `python/unconfirmed_aio_call_gives_errors_for_its_result` |
| A repeated get under `aio.call` was unconfirmed, and its value was dropped | Its error was replaced. Its reason and results are now passed on | `python/repeated_get_of_aio_call_drops_its_batch_when_unconfirmed` |
| The token of an abandoned lease gave true with no count | A release by token had come to count only a live lease | `reads/release_by_token_of_an_abandoned_lease_gives_true` |
| `release_many` inside a `with` freed nothing, and counted a view that then failed | It left the renewals on, and the check out. It now does as `release()` does | `reads/release_many_inside_a_with_frees_nothing`, `reads/release_many_counts_a_view_whose_check_then_fails` |
| Values that were given back in time were evicted after a pause of 3.7 s | Clients hold releases back from a node that has left the map, so those were not in its sockets. A node that wakes with its membership lapsed again [counts no claim](bug-claims-that-lapse-in-a-stall.md) that lapses in the stall, or within 3 s of it | `reads/release_to_a_paused_node_counts_as_a_crash` |

**Still open**, and older than those fixes:

- A function that strips or cuts a `bytes` value may return the same object, and `aio.call` then takes it for a bare get. The fix is to repeat a get only if it is the whole function. That breaks every wrapper of a get, and was not made. `python/aio_call_returns_a_value_that_its_function_would_have_trimmed`
- If a refused count outlasts its lease, the claim lapses and the value becomes evictable. The lease would have to be renewed during the count. `reads/refused_count_that_outlasts_its_lease_makes_the_value_evictable`
