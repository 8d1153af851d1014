# A reboot undid a finished drain

**Found by** a model tester, on real processes.

**How it showed.** With one copy, a drained node rebooted and took a third of the partitions again. The next steps, stop and `forget`, lost them.

**Cause.** The node that took its address was a new member, and was not draining. A drained member was also dropped from the list after a day.

**Fix.** A successor on the same machine takes over the drain, and a drained member stays listed until it is forgotten.

**Tests.** `reboot_undoes_a_finished_drain`.

**Cost.** A node with no segment that is drained and restarted now needs `drain --undo`, as one with a segment did.
