# A job's fill on four nodes

`test_a_job_fills_its_share_of_every_node_and_its_save_loads_elsewhere` asked that a placed batch store 56 of the 64 values that fit a job's limit on four nodes. It stored 55 in about one run of 100.

**Cause.** Four nodes form no pairs, and a batch draws its chains at random. In the ten worst of 50 fills, three nodes held exactly their share of 32 values, and the fourth held 14 to 26. No chain had room, so `Full` was what the guarantee allows. Six nodes, in pairs, stored 63 in all 50 fills.

**Change.** The test now runs on both. On six it keeps the bound of 56, and on both it asks that every node which can be filled holds nine tenths of its share. On four, the total is now only what that implies.

The stranded room is an open bug, `placed/batch_strands_a_jobs_room_on_one_of_four_nodes`. A fix needs the writer to know each node's room within the job. It cannot occur in replica sets.
