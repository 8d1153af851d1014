# A starting node did not hold its port

- **Found by** a model's review of the design, by reading. The test confirmed it.
- **Showed** as a second process that could bind a node's address while that node recovered its segment. It would then pass for the node's empty successor, and get it written off.
- **Cause:** with `SO_REUSEADDR`, Linux lets any number of sockets bind an address until one listens.
- **Fix:** the node listens at once, and closes each connection until it can serve. Listening alone would have left callers waiting for minutes, where they were refused before.
- **Test:** `Identity.ANodeThatIsStillStartingHoldsItsPort`.
- **Cost:** a bare TCP probe of the port succeeds during the start. `/readyz` is as before.
