# `wipe` deleted any empty file

- **Found by** a model tester of the operator's tools.
- **Showed** as exit code 0, and the file gone.
- **Cause:** the check of the magic was skipped for a file of no bytes.
- **Fix:** it is always made. `serve` takes an empty file as it is, so none needs wiping.
- **Test:** `SegmentTest.AnEmptyFileIsNotWiped`.
- **Cost:** none.
