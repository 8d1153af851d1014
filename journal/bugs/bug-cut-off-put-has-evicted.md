# A put whose client is cut off has evicted

**Found by** a model, by reading. It is open: `store/put_whose_client_is_cut_off_has_evicted`.

**How it shows.** A client is cut off half way through a put of 16 MiB to a full node of 32 MiB. The put fails, and 12 of 28 plain objects have gone.

**Cause.** A node makes all of a value's room before the bytes come.

**What has no fix.** The client can fail before its last byte, and the node must hold all the others by then. If they exceed its free memory, they lie where its victims were. So within `--memory`, such a put either evicts before it is known to succeed, or is always refused. The same holds for a copy that fails after another has taken the bytes.

**What could be less.** To evict as the bytes come would spare the victims of the part that was never sent. That has not been built.
