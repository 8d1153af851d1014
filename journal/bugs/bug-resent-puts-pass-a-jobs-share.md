# Puts that were sent again passed a job's share

**Found by** the recorder, in each of three runs.

**How it showed.** A node's connections were reset for 0.2 s, and it then kept twice a job's share.

**Cause.** No put that a chain sent again was charged to its job, since it might have been acknowledged or read.

**Fix.** It is charged if it could also be refused for the node's lack of room: no other copy can have served it, and this one's log would have it.

**Test.** The case `resent_puts_pass_a_jobs_share`.

**Cost.** One that is stored already may evict one of its job's plain objects, for room that it then gives back.
