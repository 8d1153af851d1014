# A cluster took 20 to 27 s to be whole after a cut

**Found by** a model, in four long chaos runs, and left untraced.

**How it showed.** `python -m tests.chaos run --short --nodes 4 --faults cut-peers --rounds 14 --gap 0.5` shows it: a
node's third cut healed in 6 s, its fourth in 14 s and its fifth in 30 s.

**Cause.** The wait before a shunned node returns doubles with each cut, and the count was kept until the node had been up
for 10 minutes. So the unrelated cuts of a long run added up. The old runs cannot be replayed, so that this was their
cause is inferred from the times. One of them followed a `split`, which shuns nobody unless it ends unevenly.

**Fix.** The count is forgotten once the node has been up for 32 s, which is the longest wait. A wait cannot spare the
cluster faults that are further apart than that. A link that flaps faster still earns the long waits, on purpose: each
return costs its writers a stall, and the node's partitions take writes meanwhile.

**Wrong guess.** The 30 s for which a node with no room is passed over. Twenty cuts and splits of nodes of 20 MiB, which
refused over 6,000 puts, all healed within 2.1 s.

**No fix.** A cut that has just ended can still take a node out, since the editor acts on what it last read. The node is
back 2 s later, with its data.

**Cost.** One more edit of the map, 32 s after a return, as there was after 10 minutes.

**Test.** `ControllerTest.ANodeWhoseCutsAreFarApartComesBackAtOnceFromEach`.
