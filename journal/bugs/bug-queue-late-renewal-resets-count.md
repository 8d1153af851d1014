# A late renewal reset an item's deliveries

**Found by** the chaos test, and shown by a model tester of field failures.

**How it showed.** 6 deliveries for `max_deliveries=4`, after a frozen taker woke. A renewal that its own hand-back had overtaken marked an unread item as redelivered.

**Cause.** The node took the taker's count for its own.

**Fix.** The node counts. A taker says only `unread`, which takes back its own delivery once. A claim that was handed back is refused from then on.

**Test.** `OneItem.ATakerThatWakesLateCannotHideAnothersDelivery` and `ARenewalThatItsHandBackOvertookDoesNothing`.
