# A silent name server blocked calls, Ctrl-C and renewals

**Found by** earlier models, by reading. A model then showed it: a `timeout` of 1 s took 6 s, and a client with a second, numeric seed took 12 s.

**Cause.** A dial called `getaddrinfo` on the caller's thread. By reading, that may also be the thread of all of an `AsyncClient`'s calls, or the one that renews leases.

**Fix.** A name is resolved on a thread of its own, as the first stage of the dial. Like any dial, it outlives a call that stops waiting, and the next call takes it up.
So a name server that takes 5 s still gets a client connected, and threads do not pile up. `getaddrinfo_a` was rejected, since its workers do not survive a fork.

**Test.** `clients/silent_name_server_blocks_calls`.

**Cost.** A short-lived thread for each dial of a name. A process that can start no thread reaches only numeric addresses.
