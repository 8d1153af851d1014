# A C++ get threw for a large value, and dropped another that had counted

**Found by** a model tester of the clients.

**How it showed.** Under `ulimit -v`, a `get_many` that waited for two `reads=1` keys threw `std::bad_alloc` for the second. The first had counted, and went with the exception.

**Cause.** `get_many` and `Lease::read` made their strings with no check. Takes and views already had one.

**Fix.** Only that key fails, with `Unavailable` and its size, and its read does not count.

**Test.** `clients/cpp_get_throws_and_drops_a_counted_value`.
