# An exception on the metrics page aborted the node

**Found by** a model that read the code. No request is known that makes a real node's page throw, but an allocation can fail.

**Cause.** Nothing caught it on the server's thread.

**Fix.** That request gets status 500 and the error's text.

**Test.** `HttpServer.APageThatThrowsFailsOnlyItsOwnRequest`, which aborted before.
