# A read under a live lease failed if its node was slow to greet

**Found by** a model, reading the dial's time limits.

**How it showed.** With the node paused for 2 s, `lease.read()` raised `LeaseInvalid` after 1 s. With a fetch connection open already, it waited and succeeded.

**Cause.** A fetch's dial had the 0.5 s of a lookup's, which can turn to another copy and is retried. A fetch has two attempts.

**Fix.** A fetch bears the same silence while it dials as afterwards, and watches the map meanwhile.

**Test.** `clients/leased_read_fails_if_greeting_is_slow`.

**Cost.** A first read from a node that only its client cannot reach fails after 3 s, not 1 s.
