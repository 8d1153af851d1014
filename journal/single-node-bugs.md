# Bugs found on a single node

| Bug | How it was found | Fix and test |
|---|---|---|
| A window's 32-bit count wrapped after 2^32 unreleased grants, and the next release freed the object under its holders. It needs a skew bound of minutes or an empty pool, and a hot key that nobody releases. | Reading the code for limits, then a unit test that starts the count at its maximum | The count sticks at its maximum and the window expires. `ACountThatWouldWrapIsLeftToExpire` |
