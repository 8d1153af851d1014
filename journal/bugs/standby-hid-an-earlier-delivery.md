# A standby did not say that its item may have been delivered

**Found by** a model that listed the manual's exceptions.

**How it showed.** An item is delivered and done while its standby is undecided, and its partition is then lost. The standby finds no receipt, and is delivered as new.

**Cause.** The receipt is all that records the item's delivery.

**Fix.** The standby cannot be dropped, since the item may never have been stored. It says `redelivered` if the cluster has counted a loss since its put. The first version of this mark also reset the standby's limit of deliveries, so that it was set aside. The simulator found that.

**Tests.** `NewHeadOfAStandby`. The simulator checks it too, though 250 seeds did not reach it.

**Cost.** The map counts losses only for the whole cluster. So after any loss, a standby that was undecided then, or that has since been through a restart or a repair, says `redelivered` too.
