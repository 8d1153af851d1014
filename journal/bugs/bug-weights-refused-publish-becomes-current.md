# A `publish` that raised `Full` became current

**Found by** a model tester of the connectors.

**How it showed.** With the object table all but full, 13 of 95 refused publishes were then fetched.

**Cause.** The manifest is an overwrite and fitted, but neither verdict did. The publisher passed on `Full`,
and readers served a set that had no verdict, though it could still be condemned.

**Fix.** Readers serve only confirmed sets. A publisher with room for neither verdict raises `Unavailable`,
which says that the set may become current once there is room.

**Test.** `Weights.ASetWithNoRoomForAnyVerdictIsInDoubtAndUnseenUntilItHasOne`.

**Not chosen.** Room for the verdict cannot be held in advance, since it is the first put of that key that
decides. Removing the set without a verdict races with a reader that finds room to confirm it.
