# Two puts of one part both said that they had stored it

One seed in 3,000 of the simulator's `--parts` showed it, once other changes had given the seeds new histories.

1. A head admits a part, and is cut off with the put in flight.
2. It is marked down, and returns as the head. It has forgotten which parts were coming, but still sends the put on.
3. Another attempt puts the same part with another step, and so under another key. It is admitted too.

The item then had the part twice, and the newer was delivered. So the first writer could pair its reward with the other's tokens. A middle copy that takes over has the same gap, since it never admitted what it has in flight.

Keeping the list of coming parts would mend only the first case. A head now admits no part of a partition while a write from before its time as head is in flight there.
`NewHeadOfAnEmptyItem.AdmitsNoRivalOfAPartThatIsStillOnItsWay` fails without that.
