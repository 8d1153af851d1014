# While a node was cut from its peers, both copies served the one read

**Found by** a model tester of the core.

**How it showed.** A second consumer got 21 to 210 of 400 consumed objects, 0.3 s after the first had released them.

**Cause.** Only the copy that served a read told the others.

**Fix.** The client also names each verified read to the key's other copies, as it releases. That also covers a node that is killed before it has told them.

**Test.** `reads/cut_copies_both_serve_a_read`.

**Cost.** One more small message from the client for each read and other copy, and that copy then tells the first. A client may dial a node for this, in the
background. On a busy shared machine, three alternating runs of one TCP client gave 91 to 145 µs for a get, against 104 to 124 before,
and 8 to 19 µs a key in batches of 100, against 9 to 11. It was not measured on 60 nodes.

**Not built.** A copy could serve only on word from the others that is a few milliseconds old. That is a round trip in most gets, and stops reads whenever a peer is silent.

**What remains.** A copy that neither the reader nor the other copy can reach still serves a third party, until it is taken out.
