"""One program for each bug that was found, on real processes. See tests/README.md."""
