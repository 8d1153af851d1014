# An open view showed wrong bytes

**Found by** a model tester.

**How it showed.** After `c.release(lease.token)`, an array showed another object's bytes. After one bit flipped under a view, its `with` ended well, and freed the intact copy.

**Cause.** Only the tokens of `reads` objects named their lease, so any other was sent at once. A view's check left out the checksums.

**Fix.** Every token that was shown names its lease, whose release waits for its views. The check of a mapped view verifies the bytes again.

**Tests.** `reads/release_by_token_frees_the_memory_of_an_open_view` and `reads/view_passes_its_check_over_damaged_bytes`.

**What remains.** A view whose lease cannot be renewed may still show other bytes, and `check()` raises. Its client now says so on standard error (`reads/lapsed_view_shows_other_bytes_in_silence`). To keep the bytes, the client would have to map views apart from the segment, and copy them all when a node stalls. That was not built.

**Cost.** Each check of a mapped view reads the whole value once more, as making the view did.
