# An idle client never found a large cluster that had restarted on new segments

- **Found by** a model tester of scale.
- **Showed** as every call failing on a whole cluster of 60, though all the client's addresses were right.
- **Cause:** it turned to its seeds only when every member was a suspect, and a suspect is trusted again after 3 s. With 60 members, or a few silent ones, that time never came.
- **Fix:** after three failures in a row, every other request for the map goes to the next seed.
- **Test:** `Identity.AClientTurnsToItsSeedsWhenEveryMemberItKnowsHasGone`.
- **Cost:** none. A seed is now asked only for what has changed.
