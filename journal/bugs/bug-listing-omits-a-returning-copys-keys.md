# A whole listing left out a returning copy's keys

**Found by** a model tester.

**How it showed.** As a node returned, 116 plain keys were missing from listings that were not partial, and were then read.

**Cause.** The copy named them as unsettled. The client looked them up to make them miss, and ignored those that it found.

**Fix.** Such a key is described by a second survey, and added to its page.

**Tests.** The case `cluster/listing_omits_keys_of_a_returning_copy`.

**Cost.** One more survey for a page that met a put in flight.

**Rejected.** Fetching the page anew until it has no such key. In a busy group that might never end.
