# An iterator's equal tensors came back as one memory

**Found** by a model tester. Training from a fetched state diverged.

**Cause.** Equal values at one address were taken for a tie.

**Fix.** They are still stored once, but the index lists them as untied, unless they have one storage that was not written in between. Our first rule asked that the first
tensor object be alive, and a model tester showed that it untied Parameters, which are detached on their way. Never
tying would have broken tied embeddings. An index without that list reads as before. One tensor object that is refilled with equal values behind
PyTorch's back cannot be told from a tie.

**Tests.** `tests/bugs/cases/weights/iterator_ties_tensors_that_are_only_equal.py`.
