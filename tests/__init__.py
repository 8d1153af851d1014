"""A package, so that `tests.chaos` has one name wherever it is imported from."""
