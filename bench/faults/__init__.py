"""Measures what each kind of fault costs a cluster that runs `relay` at 80% of its peak."""
