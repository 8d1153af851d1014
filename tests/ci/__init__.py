"""Every build and check, as jobs that CTest schedules. See tests/README.md."""
