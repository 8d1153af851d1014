# A writer that had returned to its host compared too few chains

**An unread value was evicted while another chain was half empty.** One seed of `simulate --placed` showed it, with four nodes in five chains, after other work had shifted the seeds.

A writer asks only four chains if its last comparison found them all alike. It took any comparison with no better chain for that, including the one that had sent it back to its own host.
When that host filled again, it asked four chains, missed the one with room, and relaxed its bounds.

Only a comparison that follows a refusal now counts as having found them alike. No test but the simulator's check covers this, and that meets it about once in 4,000 seeds.

Another seed broke the same check in a second way. The chain with room answered `Busy` once, and the put ranked it last from then on. Its own head turned it away six times, and it then evicted there. A put that is turned away now tries such a chain again.
