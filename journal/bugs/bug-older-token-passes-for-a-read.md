# A release by an older token passed for a read

**Symptom.** `release(token)` gave true and counted nothing, so a reader that came too late for a `reads` object was told that it had it.

**Cause.** The client knew a lease by its newest token and the last one shown. It forgot that one when the program renewed or read a newer token, and forgot all of them with the `Lease`. An unknown token is sent as it is, and gives true.
The first fix had covered only a renewal in the background. Listing every way to forget a token found the other three.

**Fix.** Every token that was shown names its lease. One from before the program's own renewal counts the read, and leaves the lease in force. To give false without counting would have lost the value, since the `Lease` counts it later.
A lease that ends too late or unconfirmed leaves its tokens in a list of the last 65,536. Another client cannot know of the read, and still gives true. `LateReads.*Token*` are the tests.
