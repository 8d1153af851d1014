# One reader's writes to its own buffer were served to others

**Found by** a model tester of the connectors.

**How it showed.** A process updated a tensor while it fetched columns into it. 85 of 190 later fetches on
that host returned its values.

**Cause.** A gathered piece was read into the caller's buffer, and the mirror and its checksum were made from
there. The object's checksums do not cover such a piece.

**Fix.** A gathered piece is fetched into private memory, and copied to the caller afterwards.

**Test.** `Mirror.WhatAReaderDoesToItsOwnBufferReachesNoOther`.

**Cost.** One more copy of each gathered piece that crosses the network.
