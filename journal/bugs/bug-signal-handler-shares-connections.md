# A signal handler's calls used the connections of the call that it interrupted

**Found by** a model tester of the clients.

**How it showed.** A worker that a handler forked took its parent's replies, so the parent's puts
failed. A handler that used a second client and closed it made the first call use freed memory.

**Cause.** The thread's reactor was still that of the interrupted call.

**Fix.** Handlers run with no reactor, and so make their own. A child that returns from the handler
into its parent's call fails that call, and leaves its connections untouched.

**Test.** The three tests with "signal_handler" in their names, in `python/tests/test_processes.py`.

**Cost.** A handler's call may dial one more connection.
