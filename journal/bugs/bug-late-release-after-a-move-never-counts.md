# A release after expiry never counted if both copies had moved

**Found by** a model fixer, from a lead that an earlier one had left.

**How it showed.** A reader read 50 `reads=1` objects, both of their nodes were drained, and it released after its leases had expired. All 50 were delivered again.

**Cause.** The granting node had erased the object, so the token named nothing. The client named the read only to the other copy on its old map, which had left too.

**Fix.** A client reports a read whose lease has expired as it does one from a lost node: to a copy in sync, following the map, until one has heard.

**Test.** `reads/late_release_after_both_copies_moved_never_counts`.

**Cost.** One more request for each such release.
