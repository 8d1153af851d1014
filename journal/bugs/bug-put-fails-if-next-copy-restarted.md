# A put failed after one crash, if the next copy had restarted since the client's map

**Found by** earlier models.

**How it showed.** `Unavailable` after 1.1 s of a `timeout` of 20 s.

**Cause.** A retry's first floor comes from the client's map. By that, the write might have been done before the new head rejoined, and so be missing from its log.

**Fix.** With `TooOld`, a head says for how long no write can have been given a version from before it joined. A client whose call is younger retries, and names that term.

**Tests.** `OneNode.AHeadThatCannotJudgeARetrySaysForHowLongItHasHadEveryWrite` and `cluster/put_fails_after_one_crash_if_next_copy_restarted`.

**Cost.** Four bytes in a put and a remove.

**What remains.** A write that really is older than the head's log still ends in `Unavailable`: one whose call began before that copy was in sync again, or over a million
writes of the node ago. A queue's `done` does not use this.
