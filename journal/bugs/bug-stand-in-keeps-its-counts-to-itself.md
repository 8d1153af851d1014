# A paused stand-in took counts of deliveries with it

**Found by** the recorder, in a storm of faults.

**How it showed.** A tail was killed, its head was lost, and the stand-in was paused as the tail returned. Items were delivered once more than `max_deliveries`.

**Cause.** The stand-in had counts for items that it lacked. It would tell them to a new head, but not to its own new copy when it became the head itself.

**Fix.** A head tells such counts to each new copy.

**Test.** The case `paused_stand_in_loses_delivery_counts`.
