# A job at half of its limit lost unread values beside full nodes

**Found by** the recorder, [on six nodes](../testing/recorded-runs-on-idle-cores.md).

**How it showed.** A writer put 6 MiB of plain placed values in a job whose limit was 12 MiB. It sent 4 MiB to one pair, which was that pair's share, and the pair evicted the first of them unread. Four other nodes had nearly all of their shares free.

**Cause.** The head did turn the put away, and the writer compared the chains. But every node was full, and would have evicted an unread value of no job. Those were not twice as old as the job's own, so no chain was better.
The comparison took both losses as equal, though a node evicts any value of no job before one of a job.

**Fix.** An unread value that a job's share would evict counts as an eighth as old. Two shares still compare as before.

| Option | Why not |
|---|---|
| Count it as new | A job that is at its limit everywhere could no longer tell a busy host's share from an idle one's |
| Count values of no job as older | A writer would then trust an old comparison for eight times as long |
| Ignore values of no job in a job's comparison | Its puts would evict unread ones at home, beside empty nodes |

The price is that a writer whose job evicts unread values everywhere compares the chains eight times in each turnover of a share, and not once.
A [later copy](../testing/spilling-and-heads-as-a-user.md) may still evict where its head would not.

**Test.** `AJobsShareGivesWayToAFullNodeWhoseUnreadValuesAreAsOld`.
