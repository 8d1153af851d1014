"""A crowd of light clients, which must not keep a cluster down after a fault or a burst."""
