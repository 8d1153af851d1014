# Puts that waited for room multiplied the `limit`

**Found by** a model tester.

**How it showed.** After 35 s on a full node, a queue held four times its limit.

**Cause.** An admission ended after 10 s, though its put still waited.

**Fix.** It lasts for the put's wait too, while the writer's connection is open.

**Test.** The case `puts_that_wait_for_room_multiply_the_limit`.

**Cost.** A writer that is frozen or cut off holds its admission for as long as its `wait`.
