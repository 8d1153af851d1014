leasehold_library(lease USES leasehold_base)
