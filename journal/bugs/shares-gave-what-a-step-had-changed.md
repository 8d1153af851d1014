# Shares gave what an earlier step had changed

**Found by** a model tester, on real processes.

**How it showed.** A trainer that scaled its minibatches in place got 3.0 for 15.0 two epochs later.

**Cause.** Each share decoded its batch's own buffers, and large arrays are writable views of those.

**Fix.** A share copies writable buffers that its batch has not handed out, and otherwise fetches anew. Bytes and mapped items are still shared.

**Tests.** `minibatches_of_a_batch_give_what_an_earlier_one_changed`.

**Cost.** A copy for each share of a batch that has fetched, or a fetch if the batch's `values` were read.
