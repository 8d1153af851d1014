# The simulator's checker mistook a waiting put for an old value

**Seed.** `--large-puts --seed 1279` found no order for a key's calls.

**What happened.** With one copy, a remove was lost with a fresh copy, and the operator's `recover` brought the older value back, as it may. A get read that value.
Then a put, which had been waiting since before the `recover`, was stored and read. The cluster was right.

**Cause.** The checker lets one value return at each `recover`: the last to be read of those whose puts began earlier. That was the waiting put's, so the old value had no excuse.

**Fix.** A put with a version of the term that the `recover` began, or of a later one, counts as later. It can neither be the value that returns, nor be undone.
The second part is a new check. To excuse every earlier value would have passed the seed too, but also a key that goes back and forth.
