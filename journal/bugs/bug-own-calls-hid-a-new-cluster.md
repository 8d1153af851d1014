# The library's own calls took the one error that tells of a new cluster

- **Seen:** after a waiting `weights.fetch` had met a cluster that was founded anew, gets of kept keys missed, and no call said why.
- **Cause:** the first call to fail used the news up, whoever had made it. So did a draft's clean-up, a take with items in hand, Python's
  clean-ups and its checkpoint thread, and a call that was cancelled after it had failed. A forked child lost news that its parent had yet to tell.
- **Fix:** calls among `rpc::OwnSteps`, as all helper tasks are, follow the new cluster and leave the news. A dropped outcome gives it back.
- **Not chosen:** making the waiting fetch fail. It breaks the promise that a sampler follows a rebuilt cluster.
- **Test:** `weights/waiting_fetch_hides_a_new_cluster`. The take and Python's clean-ups were found by reading, and have no test.
