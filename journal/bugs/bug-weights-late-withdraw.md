# A late `Writer::withdraw` removed published shards

**Found by** a model tester of the clients.

**How it showed.** A writer gave up half-way, another wrote its stream, and the draft was committed. The first
then withdrew, and no set could be fetched.

**Cause.** `withdraw` looked at the set's mark only if its own stream was whole.

**Fix.** It removes nothing while the mark exists. The draft, or the next publisher, frees those shards.

**Test.** `Weights.AWriterThatWithdrawsLateSparesTheStreamThatAnotherFinished`.

**Cost.** A withdrawn stream holds its room until its draft ends.
