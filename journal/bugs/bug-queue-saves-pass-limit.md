# Saves let a queue pass its `limit`

**Found by** a model tester.

**How it showed.** With five saves a second, the backlog reached three times the limit.

**Cause.** A save's hold answers `Busy`. A writer took that for a fault at once, and filled a share on the next node.

**Fix.** Under a limit, a chain whose nodes all answer is left only after it has refused for as long as it might be silent, at least 200 ms.

**Test.** The case `saves_let_a_queue_pass_its_limit`.

**Cost.** Such a put waits that long for a head whose membership has lapsed. A longer hold still counts as a fault.
