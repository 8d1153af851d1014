# A cancelled put on a slow link replaced a later one

**Found by** a model tester.

**How it showed.** Its bytes waited over a minute for a link of 250 kbit/s, and then landed on the next put of the key.

**Cause.** The client forgot an abandoned write a minute after its deadline, but a node judges the deadline when the request begins to arrive.

**Fix.** Such a write is forgotten only once it is fenced off. The janitor does that for the old ones.

**Test.** `clients/cancelled_put_on_a_thin_link_undoes_a_later_one`.

**Cost.** One request for each write that is abandoned.
