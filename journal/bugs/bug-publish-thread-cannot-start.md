# A publish threw if its heartbeat's thread could not start

**Found by** a model's reading.

**How it showed.** Python raised `RuntimeError`, and C++ threw `std::system_error`.

**Cause.** `Heartbeat::start` let the exception out.

**Fix.** It gives `kUnavailable`.

**Test.** `test_a_publish_that_cannot_start_a_thread_is_unavailable`.
