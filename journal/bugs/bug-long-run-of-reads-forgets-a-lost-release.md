# A long run of overlapping reads forgot a lost release

**Found by** a model tester of the clients.

**How it showed.** Two clients read `reads=300` objects in turn, each leasing before the other released, and one node was killed early on. Up to 22 of 32 objects outlived their last read.

**Cause.** A lost release lives on only in what the reads' names prove. While each read overlaps the next, that needs the first name, and a copy kept only the last 128.

**Fix.** The oldest name is folded into a count, and is not forgotten. A name that may be among those folded is not taken again, so none counts twice.

**Tests.** `Evidence.*` in `src/replication`, and the case `reads/chain_of_overlapping_reads_forgets_a_lost_release`.

**Cost.** 12 bytes for each partly read object that a shard remembers.
