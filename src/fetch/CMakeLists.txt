# One-sided reads. This must never use the lease or store targets.
leasehold_library(fetch USES leasehold_segment leasehold_wire)
