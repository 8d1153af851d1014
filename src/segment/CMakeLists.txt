leasehold_library(segment USES leasehold_base)
