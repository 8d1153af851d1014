# One damaged value starved the later gets of its key

**Found by** a model tester.

**How it showed.** After one damaged `reads=1` value, all that client's gets of a key that was often replaced were `Unavailable`.

**Cause.** The client remembered the damage by key, so another copy granted for good, and only the head can count a replaced value.

**Fix.** The record has the version, and a grant of a later one ends it.

**Tests.** `reads/one_damaged_value_starves_later_gets_of_its_key`.
