# A lone node that restarted removed a job before its clients could return

**Found by** the case `idle_ttl_ignores_a_child_that_has_made_no_call`, in about two runs of five. No release had it.

**How it showed.** The job went one `idle_ttl` after the restart, with none of the 10 s for reconnecting.

**Cause.** That time began with a change in a sum over the members. A fix to saves had made the sum 0 on a lone node, so its first map was no change. Only a first tick that came late enough hid that.

**Fix.** A change in the number of members that are up counts too. And a second map no longer hides a change that no tick has seen.
