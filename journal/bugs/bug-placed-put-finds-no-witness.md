# A placed put waited for a paused node, since no other node headed anything

**Found by** the simulator: `--placed`, seed 3762, once in 2,000 seeds.

**How it showed.** One node of three was paused for a second, and a `put_under` waited for all of it, though a chain without that node was free.

**Cause.** A chain counts as silent only if a node outside it answers at once, and the client asked only heads. The third node headed no partition, as a node does
that has just come back or is held back as slow. So nobody was asked, and the chain seemed merely loaded.

**Fix.** If no head can be asked, the client asks a later copy. The put in that seed now takes 22 ms.

**Test.** `Witnesses.AreLaterCopiesIfTheChainsOwnNodesHeadEverything`.
