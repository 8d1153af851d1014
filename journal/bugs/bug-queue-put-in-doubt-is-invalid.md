# A put ended in `InvalidArgument`, and its item was delivered

**Found by** a model that reviewed the design by reading.

**How it showed.** The head's reply to a put of 3 MiB was held back, and the standby went to a node of 2 MiB. The put raised that node's `InvalidArgument`, which says that nothing was stored. The item was delivered in both of two tries. A first trial paused the head instead, and got the error with no delivery.

**Cause.** After an attempt in doubt, only `Full` was turned into `Unavailable`.

**Fix.** Every error is, for whole items and for parts, except an interruption, which says as much already.

**Test.** The case `put_in_doubt_ends_as_invalid_argument`.

**Cost.** None.
