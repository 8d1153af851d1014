# Views lapsed beside a batch of a million counted gets

**Found by** a model tester.

**How it showed.** All 32 open views lapsed, and a later put took their bytes.

**Cause.** All of a node's renewals went in one round, which outlasted its limit. Looking through them also took longer than the gap between looks, so the rounds hardly ran.

**Fix.** A round has at most 32,768, views first. After a look, the janitor rests three times as long.

**Test.** `clients/views_lapse_beside_a_large_batch_of_gets`.

**Cost.** A client renews at most about 300,000 leases a second on one node.
