# A long name's sets were never freed, and `weights rm` removed any key

**Found by** a model tester of the connectors.

**How it showed.** A name of 996 bytes published, but `weights.remove` raised. `leasehold weights rm` removed
a key that held no weights, and exited with 0.

**Cause.** The spare keys of the long name were too long to remove. `remove` never read the key.

**Fix.** `publish` refuses a name that leaves no room for spare keys, and sets that have one already are freed
without them. `remove` refuses a key that holds something else.

**Test.** `Weights.AForeignKeyIsNotRemovedAndANameWithNoRoomForSpareKeysIsRefused`.
