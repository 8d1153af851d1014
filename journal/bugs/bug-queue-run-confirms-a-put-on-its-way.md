# An item was done twice, since a run of confirmations spanned its put

**Found by** a model, with `simulate --queues --moves`, once [removes could no longer pass fills](bug-remove-passes-a-fill.md). It has not been told apart from that bug on real nodes.

**Cause.** An item's `done` leaves no receipt if its writer has confirmed the put. A head tells its copies which items are confirmed in runs, from one version to another.
But puts end in any order, and the last copy publishes first. The head had only staged one put, whose neighbours were both confirmed, so its run spanned an item that the tail had.
The tail became the head, and removed that item with no receipt. The writer had never had its answer, so its standby or its retry was delivered too.

| Option | Outcome |
|---|---|
| Name each confirmed item | Not built. A new head would send its whole backlog to each copy |
| Runs confirm nothing | Not built. Each item that has moved would leave a receipt, which holds a slot for minutes |
| A run has a count of its items, which the copy compares | Not built. One item that is done meanwhile would void the run |
| **A run confirms only versions below the head's first put in flight** | Chosen. That bound stays true, so it is taken once for each map. Items above it cost a receipt, on a copy that has not heard of them singly |

Before the fix, 5 of the first 1,200 seeds delivered an item twice over: under two keys, after it was done, or with two dones. After it, none of the first 1,500 did.

**Tests.** `Handovers.APutThatLaterOnesHavePassedIsNotTakenForConfirmed`, and `SettledVersions.*`.

## A second delivery that did not say so

Two of those 1,500 seeds failed as "delivered again, and did not say so". In both, a joiner had not marked the item as delivered, probably since the letter about its lease had passed its fill.
The head had forgotten the item, as its `done` was on its way, so the briefing of that copy left it out. The head then stopped or was lost before the remove arrived, and that copy delivered the item as new.

A head now puts off its briefing until its removes of earlier terms have settled. A copy that takes over meanwhile waits the leases out, and says `redelivered`.

The simulator does not confirm this fix. Other changes had moved the two seeds by then, and 3,000 seeds passed both with it and without it.
`Handovers.ANewCopyIsNotBriefedWhileAnItemThatItNeverHeardOfIsBeingRemoved` scripts the case, and fails without it.
