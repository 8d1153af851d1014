# 32 consumers hung every `AsyncClient`'s own calls

**Found by** a model tester.

**How it showed.** `list`, `stats`, `release_many` and `close` neither returned nor timed out.

**Cause.** Endless consumers and those calls shared one pool of 32 threads.

**Fix.** Consumers and the client's own calls each have a pool.

**Test.** `clients/consumers_hang_the_async_clients_own_calls`.

**Cost.** Up to 1,024 consumers now run at once, each on a thread.
