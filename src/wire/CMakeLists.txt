leasehold_library(wire USES leasehold_base)
