# A live reader forgot reads that only one copy knew of

**Found by** a model tester of the core.

**How it showed.** A of two nodes is down. A reader consumes 200 objects from B, and reads others for 6 s. B's machine is lost, and A returns. The reader got all 200 again.

**Cause.** `ReadLog` forgot a read 4 s after its granter had confirmed it, though that node had nobody to tell.

**Fix.** Those 4 s begin only once the client's map shows another copy or a stand-in up.

**Tests.** `ReadLogOfOneNode`. The tester's script passes.

**Cost.** Meanwhile a client keeps up to a million reads from that node, with their keys.

**Not covered.** The map is all that the client goes by, so a copy that dies while etcd is down may still look up. A returning copy has 4 s to hear of the reads, however many they are.
