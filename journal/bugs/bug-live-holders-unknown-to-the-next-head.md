# Live holders were unknown to the next head

**Found by** a model tester.

**How it showed.** After one fault of a head, a `reads=1` object reached two readers, of which neither was paused or cut off.

| The first reader | Why it kept no place at the new head | Test, in `reads/` |
|---|---|---|
| A batch that had values with its grants, and waited for another key | Its leases were unread and their node was down, so they were thought unreadable | `held_up_batch_is_unknown_to_the_next_head` |
| The holder of an unread lease at a paused head | The same, though a paused node wakes | `holder_is_forgotten_while_its_head_is_paused` |
| A batch that had read a value, and waited for over a TTL | The dead head's lease had expired | `waiting_batch_gives_up_its_place_and_keeps_the_value` |

**Fix.** A client keeps a place for every lease that is in force, and for every value that it has read and has yet to hand over.

**Cost.** A lease from a dead head keeps other readers waiting until it is released or expires, as it would have with no fault.

## A place outlived its reader

A place ended up to 0.3 s after its lease, so a process that exited at once kept the next reader out for the TTL. A release now gives up the place itself, once its read has counted.
The test is `reads/place_at_a_new_head_outlives_its_reader`. A place whose grant is on its way at that moment still ends in the background.

## Two more holders had no place

Another model tester found both. Each gave a `reads=k` object to k + 1 readers, whose releases all gave true.

| When | Cause | Fix | Test, in `reads/` |
|---|---|---|---|
| A drain was undone, or a long pause ended | The granter was the head again, so its lease was trusted. That lease was on a copy that it had dropped | A lease counts only if the head's copy is no newer than its grant | `holder_loses_its_place_when_a_partition_comes_back` |
| A node restarted under two holders | The old leases and the first holder's place kept the second from taking one | A holder's request for a place waits for no lease | `second_holder_has_no_place_after_a_restart` |

The second fix at first broke `holder_is_unknown_to_the_next_head`: a place that came at once joined the old leases' window, and was passed with them. It now waits for that window to close, and other readers wait 0.5 s more.

## One holder took two reads

**Found by** a model tester. The fixes above caused it.

**How it showed.** One reader held `reads=2` objects. After their head's pause or restart, a second reader was `Unavailable` for as long as it held them.

| After | Cause | Fix | Test, in `reads/` |
|---|---|---|---|
| A pause | The first lease had survived beside its place | A client gives back a place that is on the very object of its lease | `one_holder_takes_two_reads_after_a_head_returns` |
| A restart | The inherited leases count as one holder, which was passed only while there was no newer lease | The head passes that one holder beside newer leases too, and counts those | `one_holder_takes_two_reads_after_a_restart` |

**Cost.** Until the inherited leases expire, a call that needs such an object's last read waits up to 1 s.
A holder that is paused or cut off throughout a restart has no place, and the inherited one no longer happens to cover it.

## A new head's wait ended before it could serve

The same tester killed one of two nodes, and 23 of 60 objects reached two readers. The head's 0.5 s ran out while it had too few copies to grant a place.
Each refusal of a holder now starts that wait again. The test is `reads/new_heads_wait_ends_before_it_can_serve`.

So it did in a merge of over 0.5 s, after both copies had crashed: another model tester saw up to 60 of 60 reach a second reader. A head that is not ready, or has yet to merge the key, refused holders before it came to that rule.
Those refusals now start the wait again too, [for the key that was asked for](bug-refused-holder-stops-other-objects.md). The test is `reads/merge_outlasts_a_new_heads_wait_for_holders`.

## A place that lapsed was never taken again

The same tester stalled a new head for a little over a short TTL. The holder's views lasted, since another node had granted them, but its places expired, and 11 to 37 objects reached a second reader.
A place now counts only while it is in force, and is then asked for again. The test is `reads/place_that_lapses_is_never_taken_again`.
