# After Ctrl-C in a TransferQueue save, the samples stayed for ever

**Found by** a model tester.

**How it showed.** `tq.close()` left 17 kept objects, though no checkpoint referred to them.

**Cause.** The first half of the save had ended, and so looked like a checkpoint without storage.

**Fix.** If its note is still in TransferQueue's `.tmp` folder, or was deleted there, the next save to that folder or `tq.close()` lets the samples go.

**Tests.** The case `tq_interrupted_save_keeps_samples_for_ever`.

**Cost.** None.
