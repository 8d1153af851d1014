# A long fetch began again from its start

**Found by** a whole test run on a busy machine: `HeldReplies.AFetchThatStallsIsFinishedAtTheOtherCopyFromWhereItWas` once passed 104 MiB for a value of 64, under AddressSanitizer. It passed 24 repeats.

**Cause.** Two ways fit those bytes, and that run does not say which it was. A fetch that had moved to the other copy for a short stall could not move back when that one stalled. And a search for the other copy that got no answer within its 150 ms was never repeated. Both ended in a new get.

**Fix.** A part whose detour fails goes back to its own lease once, and a search that got no answer is repeated when the fetch fails.

**Test.** `HeldReplies.AFetchThatStallsThereTooGoesBackToItsOwnCopyFromWhereItWas` shows the first way. The second has no test.

**Cost.** If both copies are silent, a long get begins again one fetch timeout later.
